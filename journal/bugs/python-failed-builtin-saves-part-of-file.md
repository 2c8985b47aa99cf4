# A failed `pickle.dump(value, fs.open(...))` saves a part of its file

- **Found by:** an independent tester (a model).
- **Symptom:** A truncated pickle replaces the good file. The program gets the exception.
- **Cause:** A C function releases its argument before its exception is visible to a finalizer or to `sys.monitoring`.
- **Fix:** None.
- **Failed attempt:** The finalizer deferred the decision to the caller's next instruction or exception event. It was reverted, because [it silently lost successful writes](python-atexit-write-is-lost.md). A second release by `atexit` or a timer would still leave a returned call unsaved for a while, and lose it at `os._exit`.
- **Test:** `test_failed_builtin_that_drops_its_argument_keeps_the_previous_file` is expected to fail.
