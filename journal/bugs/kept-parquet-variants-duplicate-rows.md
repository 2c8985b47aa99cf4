# Kept versions with other names add their rows to a Parquet dataset (open)

- **Found by:** an independent tester (a model).
- **Symptom:** After `--remove-source` had saved `p.parquet.gzip`, `000000_0` or the directory `step=1` twice, `pandas.read_parquet` returned the old and the new rows.
- **Cause:** `moveToNumberedName` [hides](kept-version-duplicates-parquet-rows.md) only names that end in `.parquet`, `.parq` or `.pq`.
- **Fix:** None was tried.
- **Test:** `TestKnownWatchBugs/kept-parquet-variants-duplicate-rows`, expected to fail.
