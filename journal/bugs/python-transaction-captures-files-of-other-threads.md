# A Python transaction took other threads' files

- **Found by:** an independent tester (a model).
- **Symptom:** A rollback discarded another thread's file, and a commit saved half of one.
- **Cause:** fsspec caches an asynchronous file system once for all threads, and `commit` closed open files.
- **Fix:** The cache key has the thread, as for the local file system. An open file is saved at its own close. Thread-local state was rejected: a rollback would miss workers that were given the instance.
- **Test:** `test_rollback_keeps_the_file_of_another_thread`, `test_commit_saves_an_open_file_only_when_it_is_closed`.
- **Cost:** A thread's first use by URL runs the program once, and keeps one socket open. Not measured.
