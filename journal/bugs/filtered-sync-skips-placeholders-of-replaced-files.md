# A filtered sync skipped the placeholders of replaced files

- **Found by:** an independent tester (a model).
- **Symptom:** `rsync -a --include` from a mount exited 0 with a mix of old and new files.
- **Cause:** The placeholder had the size and mtime of the file that it hid.
- **Fix:** A placeholder is older than its source, and its size exceeds by 1 the greater of the saved and the declared size. Declarations carry sizes.
- **Test:** `TestPlaceholderIsOlderAndLongerThanItsSourceAndItsPredecessor`.
- **Cost:** A varint in each missing name's row, and one more lookup for each placeholder. A download with `--update` skips a placeholder if it has a local copy, and fails only at `!UNFINISHED`.
