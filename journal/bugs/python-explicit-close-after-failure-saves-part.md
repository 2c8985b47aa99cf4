# An explicit `close` after a failure can save a part of a Python file

- **Found by:** an independent tester (a model).
- **Symptom:** A part replaces the previous file after `except ValueError: file.close(); sys.exit(1)`, after `finally: await asyncio.to_thread(file.close)`, and when a `simplecache::` transaction commits a file whose `with` an exception has left.
- **Cause:** The first clause has no `raise`. The second closes the file in a thread that has no exception. In the third, no code of depotfs runs until the commit.
- **Fix:** None, and none was built. The first is also how a program saves what it has on `KeyboardInterrupt`, and discarding that file would print nothing.
- **Test:** `test_close_after_a_failure_keeps_the_previous_file`, which is expected to fail.
- **Cost:** None.
