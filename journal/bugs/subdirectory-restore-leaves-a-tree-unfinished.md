# After an interrupted `trash restore`, restoring a subdirectory left the tree unfinished

- **Found by:** an independent tester (a model).
- **Symptom:** The restore of the subdirectory exited 1 with its files in place, and no later restore cleared its mark.
- **Cause:** A regression of the fix for a part that was restored elsewhere. An upload above or below the destination counted as elsewhere.
- **Fix:** The caller's upload counts as in place if it maps each path to the same destination.
- **Test:** `TestRestoreOfASubdirectoryContinuesAnInterruptedRestore` and `TestRestoreOfTheRestToASubdirectoryFails`.
- **Cost:** At most one request for each ancestor of the destination, only after an interrupted restore.
- **Open:** A restore of the parent returns every file and exits 0, but does not close the interrupted upload. No fix was tried. `TestRestoreOfTheParentFinishesAnInterruptedRestore` is expected to fail.
- **Closed in format 5:** see [restore records](../restore-records.md).
