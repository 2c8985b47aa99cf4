# A failed `with` block in Python saved its part

- **Found by:** an independent tester (a model).
- **Symptom:** A block that read a failed `Future` replaced the file by its part when its notebook cell was run again, or when an `except` clause repeated it. So did a file in an `ExitStack` whose later context raised.
- **Cause:** A `Future` raises the same object each time, which the writer took for an exception from before `open`. An `ExitStack` passes `__exit__` an exception that `sys.exception()` does not return.
- **Fix:** The arguments of a file's `__exit__` come first. An exception from before `open` counts if it was not being handled then, or if it leaves the file's `with` with a longer traceback.
- **Test:** `test_repeated_exceptions.py`.
- **Cost:** Each `close` walks the stack; not measured. In an `except` clause, `raise error` inside the `with` of a report now discards that report. A bare `raise` does not.
- **Variants:** A tester (a model) found that an `ExitStack` still saved a compressed binary file. `CompressedWriter` now has an `__exit__` method too. `test_failed_callback_of_an_exit_stack_discards_a_compressed_file` shows it.
- **Still open:** A file in `contextlib.closing` or `io.BufferedWriter` is saved after the exception of another context of its stack. So is one that `closing` or `finally` closes when a `Future` repeats the handled exception. No frame of the package receives these exceptions. `test_failed_callback_of_an_exit_stack_discards_a_wrapped_file` is expected to fail.
