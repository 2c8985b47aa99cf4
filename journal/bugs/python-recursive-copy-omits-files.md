# A recursive Python copy omitted files

- **Found by:** an independent tester (a model).
- **Symptom:** It succeeded with 98 of 1,000 files after a rename of the source.
- **Cause:** fsspec ignores ENOENT in a recursive copy, and the agent reported a replaced source as ENOENT.
- **Fix:** Errors are raised by default, a replaced source is ESTALE, and a match of a pattern that disappears is ENOENT.
- **Test:** `test_copy_fails_if_a_listed_file_is_moved`.
- **Cost:** A copy beside an overwrite can fail: 11 of 40 did beside a continuous one.
