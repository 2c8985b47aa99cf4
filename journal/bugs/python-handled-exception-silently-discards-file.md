# A suppressed exception silently discarded a Python file

- **Found by:** an independent tester (a model).
- **Symptom:** A generator's context manager or an `ExitStack` suppressed an exception inside the file's `with`. The program exited 0 without the file.
- **Cause:** `sys.exception()` is still set during the outer `__exit__`, and `close` took it for a propagating one.
- **Fix:** Within an `__exit__` method, its arguments decide. fsspec and pandas drop them, so `close` reads them from the method's frame. If the method could still suppress the exception, `close` discards the file and raises it again. Bytecode now only distinguishes `finally: file.close()` from `except EOFError: file.close()`. No other state does: without it, either the first saves a part or the second fails.
- **Test:** `test_handled_exceptions.py`.
- **Cost:** The rest of a program's own `__exit__` method is skipped, as after any failed `close`. Speed was not measured.
