# Python's `put` saves a private file with mode 644

- **Found by:** an independent tester (a model).
- **Symptom:** Other users can read the copy of a file of mode 600, if they can enter its directory.
- **Cause:** `put` copies no mode, like fsspec's local file system.
- **Fix:** None. A temporary file has mode 600 too, so copying the mode would hide from colleagues each result that a program writes with `tempfile` and then puts.
- **Test:** `test_put_keeps_a_private_file_private`, which is expected to fail.
- **Cost:** None.
