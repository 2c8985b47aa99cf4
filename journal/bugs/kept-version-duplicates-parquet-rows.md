# A kept version added its rows to a Parquet dataset

- **Found by:** an independent tester (a model).
- **Symptom:** After Python had overwritten a file that `--remove-source` had saved, `pandas.read_parquet` of its directory returned the old and the new rows.
- **Cause:** The catalog kept the only copy as `part-0.parquet.~42~`, and pyarrow reads each name that does not begin with `.` or `_`.
- **Fix:** From format 4 on, the kept version of a name with a Parquet extension begins with a dot.
- **Test:** `test_kept_version_is_no_part_of_a_parquet_dataset`.
- **Cost:** `ls` without `-a` hides it in a mount or a download.
- **Still open:** pyarrow still reads a kept file with another extension, a kept partition directory, and a version that an earlier release has kept.
