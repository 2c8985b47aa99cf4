# dask reads an unfinished Parquet directory through the mount and the gateway

- **Found by:** an independent tester (a model).
- **Symptom:** `read_parquet` returns the saved rows with no error.
- **Cause:** dask drops `!UNFINISHED` from the listing, because it has no Parquet suffix.
- **Fix:** None. Its requests are those of a user who browses the directory and reads a saved file. A second marker with that suffix was not tried: it would change every listing of such a directory.
- **Test:** `TestReadOfAnUnfinishedParquetDirectoryFails`, which is expected to fail.
- **Cost:** None.
