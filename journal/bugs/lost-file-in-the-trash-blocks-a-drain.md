# A lost file in the trash blocks a drain (open)

- **Found by:** an independent tester (a model).
- **Symptom:** All replicas of a file were corrupt, and it was removed. `drain` then exited 1 and asked for free space, and `depot retire` gave no reason.
- **Cause:** No replica of an extent below k is removed, and a drain purges only trash whose k exceeds the number of sites.
- **Fix:** None. Both errors now name this cause. `trash empty` on the file's path ends the wait, and so does the end of its time in the trash.
- **Test:** `TestLostFileInTheTrashDoesNotBlockADrain`, which is expected to fail.
- **Cost:** None.
- **Considered, not built:** purging the item, which destroys the intact files of a removed tree, or removing the corrupt replica. That rests on a remembered mark, and the data file may come back.
