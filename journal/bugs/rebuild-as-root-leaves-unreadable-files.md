# A recovery or restore by root left files that the manager could not open

- **Found by:** a tester (a model), as a lead.
- **Symptom:** `manager recover`, run as root on a service account's node directory, exited 0. The manager then exited with "permission denied".
- **Cause:** Both commands write private files, which belonged to root.
- **Fix:** They refuse, before they change anything, if root's new files would have another owner than `node.json`.
- **Test:** `TestRootDoesNotRebuildInTheDirectoryOfAnotherAccount`, which needs root.
- **Cost:** To run a manager as root from another account's files, change their owner first.
