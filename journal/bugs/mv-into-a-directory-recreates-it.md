# `mv FILE DIRECTORY` recreated a directory that had just been moved

- **Found by:** an independent tester (a model).
- **Symptom:** Beside `mv DIRECTORY ARCHIVE`, both commands exited 0 in 12 of 60 rounds, with the file in a new directory at the old path. No serial order gives that.
- **Cause:** `mv` looked up that its destination was a directory, and the move then created the missing parent.
- **Fix:** Such a move requires the directory. If that has gone, `mv` looks its destination up again.
- **Test:** `TestMoveToExistingDirectoryDoesNotRecreateIt`. The tester's script passes too.
- **Cost:** One field in a command of format 4, and one method of the Go client.
