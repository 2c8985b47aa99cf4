# `policy set` expired a file that was saved after it

- **Found by:** an independent tester (a model).
- **Symptom:** A file saved during the task's walk got its retention or lower k, as did one that was moved in or staged. An earlier task overrode a later `--retention never`.
- **Cause:** `planTaskPage` edited whatever it found.
- **Fix:** A task has a start revision, and a content the revisions of its last requests. See [task order](../task-order.md).
- **Test:** `TestRetentionTaskSparesLaterSavesAndChanges`, and the others in `taskorder_test.go`.
- **Cost:** 4 to 9 bytes for each file. A shorter retention or lower k exits 6 at an unvisited file that may have been moved in from outside.
