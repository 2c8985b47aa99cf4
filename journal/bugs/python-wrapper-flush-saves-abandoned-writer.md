# A wrapper's finalizer saved an abandoned Python writer

- **Found by:** an independent tester (a model).
- **Symptom:** After a handled exception, a part below `gzip.open(file, "wt")` or `pyarrow.output_stream` replaced the previous file.
- **Cause:** A built-in finalizer has no frame, so its `write` and `close` counted as the program's. For gzip that was a regression.
- **Fix:** A call during an instruction that only drops a reference is a finalizer's. The writes of a codec do not show that the program has gone on.
- **Test:** `test_handled_exception_keeps_the_previous_file`.
- **Cost:** A compressed file that is never closed, and whose opener has failed, is discarded with a warning even if it was written later.
- **Still open:** `pickle.dump(value, fs.open(...))` that fails saves its part. The file is finalized inside that call, before Python shows the exception, exactly as after a successful call. Deferring the save to the next instruction [was tried and reverted](python-failed-builtin-saves-part-of-file.md). `test_failed_builtin_that_drops_its_argument_keeps_the_previous_file` is expected to fail.
