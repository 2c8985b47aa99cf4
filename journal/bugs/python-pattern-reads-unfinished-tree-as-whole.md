# A pattern in Python read an unfinished tree as whole

- **Found by:** an independent tester (a model).
- **Symptom:** `cat`, `get`, `copy`, `fsspec.open_files` and dask's `read_csv` of `*.h5`, `year=*/*` or `*/*.parquet` returned the saved files with no error.
- **Cause:** The pattern does not match `!UNFINISHED`.
- **Fix:** They raise `ENODATA` if the listing that gave the matches has the marker of a directory that can get another match. A directory cannot if the next component is a literal name that it has.
- **Test:** `test_unfinished_patterns.py`.
- **Cost:** Such a read of a running run needs `partial=True`, as `depotfs get --include` needs `--partial`.
- **Still open:** A program's own `glob`, and patterns in the mount and in S3 clients. A program that polls a running run for new files makes the same call, and `test_unfinished_run_is_read_but_not_copied_as_whole` requires its exact result. `test_glob_shows_that_a_tree_is_unfinished` is expected to fail.
