# A forked child saved a part of its parent's file

- **Found by:** an independent tester (a model).
- **Symptom:** A worker that dropped an inherited text file replaced the finished file by its first part.
- **Cause:** Only `__del__` compared process IDs, and the text wrapper calls `close`.
- **Fix:** `close` compares them. It raises EBADF if the child has written.
- **Test:** `test_forked_child_does_not_save_its_parents_file`.
- **Cost:** A child cannot save a file that its parent opened.
