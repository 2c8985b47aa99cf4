# `doctor` advised revoking a depot with a new disk

- **Found by:** an independent tester (a model).
- **Symptom:** It reported the running depot's name as offline.
- **Cause:** The old disk's ID stayed in the catalog, under the same name, for max(L, W).
- **Fix:** An offline ID that lists no replica is forgotten once its node is online with another. Until then, `doctor` says that the node runs on another disk; a second tester (a model) found that this was missing.
- **Test:** `TestReplacedDiskIsForgottenOnceItListsNoReplica`, `TestRunningNodeWithANewDiskIsNotOffline`.
- **Cost:** None.
