# An abandoned Python writer saved a part of its file

- **Found by:** independent testers (models).
- **Symptom:** A part replaced the good file after a handled exception, after `sys.exit(1)` with a global file, when the consumer of a generator failed, and after an exception in the `with` of a `zip://` or `simplecache::` URL.
- **Cause:** A finalizer runs when the exception is no longer current. `simplecache::` uploads by a plain `put`.
- **Fix:** `_monitoring.py` learns from `sys.monitoring` whether an exception has ended a function that was running at `open`. A finalizer or a closed generator then discards the file. `put` refuses the upload at the end of a failed `with` block, and deletes the cached part.
- **Regressions:** A tester found that a file was discarded although the program had gone on writing it, that a report written to `simplecache::` in an `__exit__` method was lost, and that a failed `open_files` left empty files. A later write now clears the failure, and only the `__exit__` of a file discards cached ones.
- **Test:** `test_abandoned_writers.py`, `test_failed_exit_keeps_the_previous_file_of_a_global_writer`, `test_cache_has_only_a_complete_file`.
- **Cost:** After the first `open` for writing, each exception in the process calls two callbacks for each frame that it passes. One that passes two frames took 2.3 µs instead of 0.4 µs, on a loaded machine.
- **Still open:** Python 3.11 has no `sys.monitoring`. If the function that opened the file handles the exception itself and never closes the file, that looks like a loop that ends with `EOFError`: saving keeps a part of one, and discarding loses the other. The same holds for `finally: file.close()` with `simplecache::`, which does not say whether the file was opened before the exception. A C function that fails, such as `pickle.dump(value, fs.open(...))`, releases its argument before any event.
- **Versions:** The tests of failed writes pass on Python 3.11, 3.12, 3.13 and 3.14, apart from the expected failures; the one that needs xarray ran only on 3.13.
