# The leader freed copies just before they were listed

- **Found by:** an independent tester (a model).
- **Symptom:** With slow syncs at the managers, sweeps found listed replicas absent on healthy depots.
- **Cause:** Renewal of the unapplied log extended the copies, and the reclaimer took an extended copy for a delisted one.
- **Fix:** It spares the copies of the leader's running batches. A proposal that outlives its leader is not covered; a sweep then finds the replica absent.
- **Test:** `TestCopyThatRenewalExtendsBeforeItIsListedIsNotReclaimed`.
- **Cost:** None.
