# `catalog backup` replaced a FIFO with a regular file

- **Found by:** an independent tester (a model).
- **Symptom:** It exited 0, the FIFO's reader got nothing, and the keys were on the disk.
- **Cause:** The verified backup was renamed onto FILE, whatever its type.
- **Fix:** A FILE that exists and is not a regular file is refused.
- **Test:** `TestBackupDoesNotReplaceAFIFO`.
- **Cost:** None.
