# `fsspec.generic.rsync` succeeds on an unfinished tree

- **Found by:** an independent tester (a model).
- **Symptom:** It copies the saved files and returns.
- **Cause:** Between two file systems it ignores the error of each file, unless it is given `on_error="raise"`.
- **Fix:** None. Only a listing can fail it, and its listing of the source is the same call as that of the destination, which may be an unfinished run.
- **Test:** `test_generic_rsync_of_an_unfinished_tree_fails`, which is expected to fail.
- **Cost:** None.
