# A transaction saved half of its files after a handled error

- **Found by:** an independent tester (a model).
- **Symptom:** The commit saved the data, raised EIO at a file whose exception had been handled, and never saved the index.
- **Cause:** A discarded file stayed in the transaction, and its `commit` raised.
- **Fix:** `commit` skips a discarded file.
- **Test:** `test_commit_skips_a_file_whose_exception_was_handled`.
- **Cost:** None.
