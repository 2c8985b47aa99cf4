# `get` through a symlink took a replaced file for a removed one

- **Found by:** an independent tester (a model).
- **Symptom:** Exit 3, and no file.
- **Cause:** The second lookup used the unresolved path.
- **Fix:** It uses the root as the listing resolved it.
- **Test:** `TestGetThroughASymlinkRestartsAReplacedFile`.
- **Cost:** None.
