# A lost file in the trash blocks a drain

- **Found by:** an independent tester (a model).
- **Symptom:** All replicas of a file were corrupt, and it was removed. `drain` then exited 1 and asked for free space, and `depot retire` gave no reason.
- **Cause:** No replica of an extent below k is removed, and a drain purges only trash whose k exceeds the number of sites.
- **Fix:** A drain [purges the item](../purge-accounting.md#lost-files-in-the-trash). At first both errors only named this cause.
- **Test:** `TestLostFileInTheTrashDoesNotBlockADrain`.
- **Cost:** The intact files of that removed tree are purged with it.
- **Considered, not built:** removing the corrupt replica. That rests on a remembered mark, and the data file may come back.
