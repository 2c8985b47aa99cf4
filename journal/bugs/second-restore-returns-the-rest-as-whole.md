# A second `trash restore` returned the rest of a tree as whole

- **Found by:** an independent tester (a model).
- **Symptom:** A quota interrupted the restore of a tree that was removed file by file. After `mv` of the restored part, a new restore returned only the rest, and it and `get` exited 0.
- **Cause:** Restored items leave the trash, and only the marks of the moved directory showed the interruption.
- **Fix:** The item that returns last records the restore's upload. If that upload's tree is still unfinished, and is not at the destination, the new restore exits 1 and leaves its tree unfinished too.
- **Test:** `TestRestoreOfTheRestOfARemoval` and `TestRestoreOfATreeIsRepeatedAfterANameConflict`.
- **Cost:** One field of a trash item in format 4, one lookup for each restored item, and one request for a repeated restore.
- **Limit:** Once the first part has been accepted with `uploads abort`, or purged, the rest counts as a removal of its own. So do the items that failed while the last one returned.
- **Closed in format 5:** see [restore records](../restore-records.md).
