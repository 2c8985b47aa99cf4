# A backup failed while most depots were down

- **Found by:** an independent tester (a model), as a regression of the [depot quorum](../depot-quorum.md).
- **Symptom:** `catalog backup` wrote its file, and then exited 7.
- **Cause:** `RecordBackup` has a caller, so it needed the quorum.
- **Fix:** It is exempt, because it only keeps more data.
- **Test:** `TestBackupIsRecordedWithoutDepots`.
- **Cost:** None.
