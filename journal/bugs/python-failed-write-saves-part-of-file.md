# A failed Python write saved a part of its file

- **Found by:** an independent tester (a model).
- **Symptom:** An exception in a `with` block or `to_csv` replaced the good file. A failed `to_netcdf` left an empty one.
- **Cause:** Every `close` and finalizer saved the file.
- **Fix:** `close` discards the file while a new exception propagates. pandas and fsspec pass no exception to it, and `sys.exception()` is also set in `except EOFError: file.close()`, which must save. So `_unwinding.py` reads from the handling frame's bytecode whether the clause can end normally. A finalizer discards an empty file, and any after an uncaught exception. [Abandoned writers](python-abandoned-writer-saves-part-of-file.md) came later.
- **Test:** `test_failed_writes.py`.
- **Cost:** It depends on the names of CPython's instructions. Speed was not measured.
