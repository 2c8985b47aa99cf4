# A restore took private files for none

- **Found by:** an independent tester (a model), from reading the code. It was a regression of the fix for totals.
- **Symptom:** A Python rollback merged a removed tree into its successor without a warning, if all new files were in a colleague's private directory. `trash restore` of a path with such files restored other items instead of refusing.
- **Cause:** Both took totals of zero for an empty tree, although totals omit what the caller may not list.
- **Fix:** A tree that is unreadable or has uncounted entries is not empty.
- **Test:** `test_rollback_does_not_mix_a_removed_tree_with_private_files`, `testRestoreBesidePrivateData`.
- **Cost:** None.
