# A target whose disk hung held its extents beyond W

- **Found by:** an independent tester (a model).
- **Symptom:** With W = 40 s, 16 extents were below k after W beside five healthy sites.
- **Cause:** A batch waited 50 s or more for a disk, and its extents could go nowhere else meanwhile.
- **Fix:** A batch ends after W/8 without progress, and at least 10 s, and its site gets a penalty.
- **Test:** `TestRepairThatWaitsForAHungDiskIsRepeatedElsewhere`.
- **Cost:** With W below 400 s, a copy to a very slow disk is abandoned sooner.
