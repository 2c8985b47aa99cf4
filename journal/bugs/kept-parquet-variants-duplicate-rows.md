# Kept versions with other names add their rows to a Parquet dataset

- **Found by:** an independent tester (a model).
- **Symptom:** After `--remove-source` had saved `p.parquet.gzip`, `000000_0` or the directory `step=1` twice, `pandas.read_parquet` returned the old and the new rows.
- **Cause:** `moveToNumberedName` [hid](kept-version-duplicates-parquet-rows.md) only names that end in `.parquet`, `.parq` or `.pq`.
- **Fix:** From format 5 on, every kept version is `.NAME.~VERSION~`. No name's shape decides it.
- **Test:** `TestKeptVersionHasAHiddenName`.
