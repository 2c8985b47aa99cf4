# A subscription skipped the outputs of a newer backup

- **Found by:** an independent tester (a model).
- **Symptom:** An older and then a newer backup were restored. A subscriber that ran between the two never got an output that only the newer had.
- **Cause:** It took everything up to the restored revision for delivered, although its own epoch had begun from the older backup.
- **Fix:** Its state has `fork_revision`, the last revision that it saw before its epoch. After a restore from an earlier epoch, only outputs up to that count as delivered.
- **Test:** `TestSubscriberGetsOutputsOfANewerBackupThatIsRestoredSecond`.
- **Cost:** After such a restore, outputs that were saved since `fork_revision` are delivered again, even if the user has deleted the copy. All are, if the backup is of an epoch that did not lead to the present one.
