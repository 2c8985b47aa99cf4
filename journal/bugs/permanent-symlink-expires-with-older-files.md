# A permanent symlink expired with older files

- **Found by:** an independent tester (a model).
- **Symptom:** A symlink and a directory that a `put` without a retention had saved went to the trash with the last file of their tree.
- **Cause:** The removal of an emptied tree spared later entries only if `policy set` had set the retention. No release had this bug.
- **Fix:** A directory or symlink records that an upload with a retention has saved it. Any other keeps its tree, unless `policy set` has covered it.
- **Test:** `TestExpirySparesEntriesThatWereSavedWithoutARetention`.
- **Cost:** 2 bytes in each such entry.
