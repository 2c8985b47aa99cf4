# dask read an unfinished Parquet directory through the mount, the gateway and a pattern

- **Found by:** an independent tester (a model).
- **Symptom:** `read_parquet` returned the saved rows with no error.
- **Cause:** dask and `*.parquet` drop `!UNFINISHED` from the listing, because it has no Parquet suffix.
- **Fix:** A listing repeats the marker before the directory's first Parquet file or `KEY=VALUE` partition, as `part.0!UNFINISHED.parquet`. Refusing to read the saved files was rejected: a running job's own summary would be unreadable.
- **Test:** `TestReadOfAnUnfinishedParquetDirectoryFails`, `TestMountFailsReadersThatSelectEntriesOfAnUnfinishedDirectory`, `test_dask_does_not_read_an_unfinished_dataset_through_a_pattern`.
- **Cost:** One more entry in each listing, or each page of one, of such a directory.
- **Still open:** In the mount and the gateway, a pattern for other files, such as `*.h5`, and one that enters the finished partitions of an unfinished dataset, such as `*/*.parquet`. Its requests are those of a user who reads the finished outputs of a running job, which a marker for every extension would fail. Python [refuses such reads](python-pattern-reads-unfinished-tree-as-whole.md).
