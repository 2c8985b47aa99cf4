# `fsspec.generic.rsync` succeeded although files had failed

- **Found by:** an independent tester (a model).
- **Symptom:** It copied the saved files of an unfinished tree, and returned. It also returned if depotfs had refused to save a file.
- **Cause:** Between two file systems it ignores the error of each file, unless it is given `on_error="raise"`.
- **Fix:** The package wraps `fsspec.generic.copy_file_op`, so that a copy from or to depotfs raises its first error after the other files. No method of a file system can do that: only a listing could fail, and that of the source is the same call as that of the destination.
- **Test:** `test_rsync.py`.
- **Cost:** The package replaces a function of fsspec. An explicit `on_error="ignore"` looks like the default, and raises too; `on_error="return"` still ignores errors.
