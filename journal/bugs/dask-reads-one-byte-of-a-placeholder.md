# dask read one byte of a file that had been a placeholder

- **Found by:** an independent tester (a model).
- **Symptom:** `read_csv` during a put, computed after it, returned 100,000 of 800,000 rows.
- **Cause:** dask plans its blocks from the listed size, which was 1.
- **Fix:** A placeholder is older than its source, and its size exceeds by 1 the greater of the saved and the declared size. Declarations carry sizes. A file that grows after dask has listed it is still cut, as on any file system.
- **Test:** `TestPlaceholderIsOlderAndLongerThanItsSourceAndItsPredecessor`.
- **Cost:** A varint in each missing name's row, and one more lookup for each placeholder. A download with `--update` skips a placeholder if it has a local copy, and fails only at `!UNFINISHED`.
