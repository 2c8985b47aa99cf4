# An older client cannot back up an upgraded catalog

- **Found by:** an independent tester (a model).
- **Symptom:** `catalog backup` of each earlier release exits 1 after the managers' upgrade, which the upgrade steps did not say.
- **Cause:** The client verifies the snapshot, and does not know the new format.
- **Fix:** Released clients cannot be changed. The upgrade steps now replace that client right after the managers.
- **Test:** None.
- **Cost:** None.
