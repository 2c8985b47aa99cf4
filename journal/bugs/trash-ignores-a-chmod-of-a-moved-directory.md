# The trash ignored a chmod of a moved directory

- **Found by:** an independent tester (a model).
- **Symptom:** A user whom `chmod` had excluded restored and read a colleague's file, once its directory was moved or removed.
- **Cause:** An item's ancestors were looked up only by their paths.
- **Fix:** An item records their IDs, and their latest protection applies wherever they are. A private directory leaves a tombstone under its ID when it is deleted. Users keep the right to restore their own data.
- **Test:** `TestTrashHonoursAChmodThatPrecededAMove`, `TestMoveAloneKeepsTheRightToRestore`.
- **Cost:** Two lookups per departed ancestor of an item, and a second tombstone per deleted private directory. Not measured. Items that an earlier release removed have no IDs.
