# A failed Python worker saved a part of its file

- **Found by:** an independent tester (a model).
- **Symptom:** An exception that ended a thread or a process, or `sys.exit` with a message, let an unclosed file replace the good one.
- **Cause:** The finalizer read `sys.last_value`, which only the main thread's uncaught exception sets.
- **Fix:** A task that returns drops its files before it ends, while a traceback keeps them longer. So a finalizer discards, with a warning, once the task that opened the file has ended. Always discarding was rejected: it loses `pickle.dump(value, fs.open(path, "wb"))`.
- **Test:** `test_failed_workers.py`.
- **Cost:** A file that is never closed and outlives a successful thread or task is discarded too. Each `open` for writing walks the stack; not measured.
- **Later:** [Abandoned writers](python-abandoned-writer-saves-part-of-file.md).
