# A restore ignored the user's own removals in a closed directory

- **Found by:** a model, from reading the code.
- **Symptom:** A user removed a tree file by file, and then left the group of one subdirectory. The listing for its restore showed no omission, so the restore would exit 0 without those files.
- **Cause:** Only omitted items that the caller could reach counted.
- **Fix:** The caller's own removals count too.
- **Test:** `TestOwnRemovalInAnUnreachableDirectoryIsReported`.
- **Cost:** None.
- **Not changed:** another user's removals in a directory that the restorer cannot reach. They are no part of what the restorer removed or can read, and reporting them would reveal that user's activity, and let it fail others' restores.
