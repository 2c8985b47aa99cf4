# dask read a part of a Parquet dataset with plain subdirectories

- **Found by:** an independent tester (a model).
- **Symptom:** In the mount and through s3fs, `read_parquet` of an unfinished dataset with `2020/p.parquet` returned the saved rows with no error.
- **Cause:** The marker was repeated only beside a Parquet file or a `KEY=VALUE` directory, and the unfinished root had neither.
- **Fix:** The mount, and a recursive S3 listing of that directory, add `!UNFINISHED.parquet` if a Parquet file is among its first 256 descendants.
- **Test:** `TestReadOfAnUnfinishedParquetDirectoryFails`, `TestMountMarksAnUnfinishedParquetDatasetWithPlainSubdirectories`.
- **Cost:** One more request for each listing of an unfinished directory that has subdirectories. Not measured. A dataset that begins with 256 other entries is missed.
- **Variant:** Another tester (a model) appended `2021/01/p.parquet` to a whole dataset. The gateway probed only the root of a listing. It now probes up to 16 unfinished directories for each page: `TestListingOfAParquetDatasetMarksItsUnfinishedSubdirectory`.
- **Still open:** An unfinished subdirectory that has no saved Parquet file, in the mount and the gateway. It equals any other new output beside a Parquet file, and a marker in each would fail readers of `**/*.parquet` in every running job. `TestListingOfAParquetDatasetMarksAnUnfinishedSubdirectoryWithoutFiles` is expected to fail.
