# A rollback kept whole-file writes

- **Found by:** an independent tester (a model).
- **Symptom:** Old data with a new index.
- **Cause:** `_pipe_file` ignored the transaction.
- **Fix:** It uses `open` in one. `put` and `copy` stay outside it, as on the local file system.
- **Test:** `test_whole_file_write_belongs_to_the_transaction`.
- **Cost:** Up to 32 MiB of each file stays in memory until the commit, which saves one file at a time. Not measured.
