# A second restore of the latest backup lost a grown file

- **Found by:** an independent tester (a model).
- **Symptom:** A log grew and was merged after a restore. The same backup, restored again, had 50 of its 5,000 bytes.
- **Cause:** A backup is recorded only after it is stored, so the restored catalog did not keep the tails that its own backup lists.
- **Fix:** The activation of a restore records its rows as the latest backup.
- **Test:** `TestTailThatARestoredBackupListsOutlastsTheTrash`.
- **Cost:** Those tails stay in the trash until the next backup, as after any other.
