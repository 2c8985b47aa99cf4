# The Parquet marker failed a pattern for finished outputs

- **Found by:** an independent tester (a model).
- **Symptom:** `tar cf x step=1*` failed in a running run, on `step=10!UNFINISHED.parquet`.
- **Cause:** A regression: the repeated marker had the whole name of any `KEY=VALUE` directory.
- **Fix:** It has only the key, as in `step!UNFINISHED.parquet`.
- **Test:** `TestReadOfAnUnfinishedParquetDirectoryFails`.
- **Cost:** The pattern `year=*` selects the saved partitions with no error, as `*/*.parquet` does. `step*` still matches the marker.
