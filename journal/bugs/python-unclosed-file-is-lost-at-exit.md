# A Python file that is still referenced at exit is lost

**Fixed** since this was written: [such a file is saved aside, with a warning](../python-close-and-trees.md#closing). Its test is an ordinary one.

- **Found by:** an independent tester (a model).
- **Symptom:** A program exited 0 with no message and no file, if it left that open in a module-level `ParquetWriter`, in a `logging` handler, or beside a daemon thread.
- **Cause:** The interpreter never runs those finalizers.
- **Fix:** None was tried. The package's `atexit` handler is the last code that is sure to run. A close there would precede the wrappers that flush into the file during the shutdown, and so save a part where the whole is saved today.
- **Test:** `test_file_that_is_still_referenced_at_exit_is_saved_or_reported`, which is expected to fail.
- **Cost:** None.
