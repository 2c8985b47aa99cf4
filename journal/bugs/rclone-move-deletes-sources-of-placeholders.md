# rclone move deleted sources that had only placeholders

- **Found by:** an independent tester (a model).
- **Symptom:** After a killed put, `rclone move --update` exited 0 and deleted 4 of 5 unsaved sources.
- **Cause:** A placeholder had its directory's mtime, which is later than its file's, and size 1. rclone then compares no ETag.
- **Fix:** A placeholder is older than its source, and its size exceeds by 1 the greater of the saved and the declared size. Declarations carry sizes.
- **Test:** `TestPlaceholderIsOlderAndLongerThanItsSourceAndItsPredecessor`.
- **Cost:** A varint in each missing name's row, and one more lookup for each placeholder. A download with `--update` skips a placeholder if it has a local copy, and fails only at `!UNFINISHED`.
