# A subscription's state doubled at each replacement of REMOTE

- **Found by:** an independent tester (a model).
- **Symptom:** After 16 versions of REMOTE, `.depotfs-subscription/dirty` had 32,776 files. The queue of `--exec` doubled too.
- **Cause:** Retiring the root's copy moves only some of its entries, but both lists got a new name for every member, including those of earlier retirements, and kept the old one.
- **Fix:** Both take a new name only if the entry has really moved there. The queue replaces the old name, and a waiting name is not queued twice.
- **Test:** `TestStateGrowsLinearlyWithTheReplacementsOfTheRoot`.
- **Cost:** One `stat` for each member below a moved directory.
