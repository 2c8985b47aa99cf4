# A task skipped a file after a rename of its tree and a chmod

- **Found by:** an independent tester (a model).
- **Symptom:** `policy set --retention never` succeeded, and the file kept its expiry.
- **Cause:** A rewritten row stored the `LinkRevision` that it had inherited from the renamed ancestor, so the task took the file for one that was moved in. No release had this bug.
- **Fix:** `SetEntryRow`, which writes every row, keeps its own `LinkRevision`.
- **Test:** `TestTaskCoversAFileThatIsChangedAfterARenameOfItsTree`.
- **Cost:** One more row is read for such a write.
