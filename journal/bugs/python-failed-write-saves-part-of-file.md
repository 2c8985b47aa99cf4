# A failed Python write saved a part of its file

- **Found by:** an independent tester (a model).
- **Symptom:** An exception in a `with` block or `to_csv` replaced the good file. A failed `to_netcdf` left an empty one.
- **Cause:** Every `close` and finalizer saved the file.
- **Fix:** `close` discards the file while a new exception propagates. pandas and fsspec pass no exception to it, and `sys.exception()` is also set in `except EOFError: file.close()`, which must save. So `_unwinding.py` reads from the handling frame's bytecode whether the clause can end normally. A finalizer discards an empty file, and any after an uncaught exception. Still open: a file that is never closed, and that a handled exception drops, looks like `fs.open(path, "wb").write(data)`. Saving keeps a part in the first case, with the previous file in the trash; discarding loses the file in the second.
- **Test:** `test_failed_writes.py`, with one expected failure for the open case.
- **Cost:** It depends on the names of CPython's instructions. Speed was not measured.
