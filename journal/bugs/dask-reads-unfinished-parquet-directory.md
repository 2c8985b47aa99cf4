# dask read an unfinished Parquet dataset

- **Found by:** an independent tester (a model).
- **Symptom:** `read_parquet` returned the saved rows with no error.
- **Cause:** dask keeps only the results of `find` that have a Parquet suffix, which drops the marker.
- **Fix:** A plain `find` raises ENODATA if it has both a marker and a Parquet file. Other listings [repeat the marker](dask-reads-unfinished-parquet-through-mount-and-gateway.md).
- **Test:** `test_dask_does_not_read_an_unfinished_parquet_dataset`.
- **Cost:** That `find` needs `partial=True`.
