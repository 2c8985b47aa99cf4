# The watched lone file of a failed job read as whole

**Found by:** an independent tester (a model).

**Symptom:** `put data.h5 /run/ --watch` saved half of the file, and the job failed. `get` exited 0.

**Cause:** Only a directory has a run, and a file's commit cleared its mark.

**Fix:** Such a watch sets `FileCommit.is_unfinished`, which keeps the file unfinished until an upload of it completes. A run in its directory would have made two such watches contest each other.

**Test:** `TestEndOfAWatchHidesNothing/lone_file`.

**Cost:** Followers get the file only at the success, unless the watch has `--by-age`.
