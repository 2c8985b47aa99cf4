# The hidden copy of a dead output kept the disk full

- **Found by:** an independent tester (a model).
- **Symptom:** After a restart, an output that would have fitted never arrived.
- **Cause:** A full disk freed only the prefetches that the process had in memory.
- **Fix:** Before a delivery that runs by itself, the incomplete copies of all other outputs are deleted.
- **Test:** `TestIncompleteCopyOfAFailedOutputBlocksNoOther`.
- **Cost:** After a full disk, those bytes are downloaded again.
