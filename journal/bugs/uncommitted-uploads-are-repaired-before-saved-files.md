# Uncommitted uploads competed with saved files for repair

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** The extents of an interrupted upload could be repaired before those of saved files.
- **Cause:** The queue's order knew only the trash.
- **Fix:** Among extents with as many replicas, those of uncommitted files come last too. A running upload replaces its missing replicas itself.
- **Test:** `TestSavedFilesAreRepairedBeforeUncommittedUploads`.
- **Cost:** None.
