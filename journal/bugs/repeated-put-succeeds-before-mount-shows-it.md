# A repeated put succeeded before a mount showed its file

- **Found by:** an independent tester (a model).
- **Symptom:** After an interrupted `put` was repeated, a mount returned the old content for up to 3 s after exit 0.
- **Cause:** The repeat skipped the file, so none of its commands changed anything, and only a change waited for the holders of read leases.
- **Fix:** The end of a file or tree upload, and a receipt, wait for earlier recalls within the upload's root. A removal that finds nothing waits for those of its path.
- **Test:** `TestCommandThatChangesNothingWaitsForEarlierRecall`.
- **Cost:** Those commands can wait up to 3 s for a mount that has died.
