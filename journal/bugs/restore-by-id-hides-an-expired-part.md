# A restore by ID hid an expired part

- **Found by:** a model, from reading the code.
- **Symptom:** `trash restore --id`, and the restore of an overwritten tree, exited 0 without a file that had expired or was purged in the trash.
- **Cause:** The client inferred the loss from each user's last purged removal. It skipped that for an ID, overwritten items leave no such record, and a later purge replaced it.
- **Fix:** The loss raises the last removal of the directories above it, and the manager reports that in its answer to the restore.
- **Test:** `TestRestoreByIDReportsAPurgedPartOfATree`, `TestRestoreOfAnOverwrittenTreeReportsAnExpiredPart`.
- **Cost:** None known.
