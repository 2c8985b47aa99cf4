# A recursive `copy` of a list skipped a missing source

- **Found by:** an independent tester (a model).
- **Symptom:** `copy`, `get` and `cat` of a list with `recursive=True` succeeded without a member that had been removed.
- **Cause:** The expansion dropped a missing argument, unless all were missing.
- **Fix:** The argument stays in the expansion, so its read fails and `on_error` applies, as without `recursive`.
- **Test:** `test_recursive_read_of_a_list_fails_for_a_missing_member`.
- **Cost:** One more lookup for each missing argument. fsspec's local file system skips such a member.
