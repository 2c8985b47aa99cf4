# The repair of old trash purged newer trash

- **Found by:** an independent tester (a model).
- **Symptom:** After the loss of a site, newer items were purged to repair an older one, which was then purged too.
- **Cause:** The repair of a removed file was a reason to purge, like that of a live one.
- **Fix:** Only live extents, drains and uploads start a purge. Repairs of the trash yield their space to them; see [the purge](../purge-decision.md).
- **Test:** `TestRepairOfTheTrashPurgesNothing`, `TestLastReplicaInTheTrashDoesNotTakeTheSpaceOfALiveRepair`.
- **Cost:** In a full pool, an item stays below k until there is room or it expires, and `status` counts it as `no_space`.
