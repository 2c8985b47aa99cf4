# A depot without locks blamed another process

- **Found by:** an independent tester (a model).
- **Symptom:** In a node directory without file locks, `depot run --token` used up its token, and then blamed another process.
- **Cause:** Every error of `fcntl` was reported as a conflict, and the join tried no lock.
- **Fix:** Only `EAGAIN` and `EACCES` are conflicts, and `init` and a join test the lock first.
- **Test:** `TestJoinThatCannotLockItsDirectoryKeepsTheToken`.
- **Cost:** None.
