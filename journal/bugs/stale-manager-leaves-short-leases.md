# A lone manager kept saved files on leases of 2 T

- **Found by:** an independent tester (a model).
- **Symptom:** `status` showed 46 s of lease, and an outage of 12 s lost a file that the manager had never heard of.
- **Cause:** `RefreshAll` always asked for 2 T, and `status` covered only listed replicas.
- **Fix:** The lease is three times the length of the stall, from 2 T up to 2L/3, and `status` shows no more than that. The reclaimer took any extended copy for a delisted one, so it now spares those of its running batches.
- **Test:** `TestUnlistedLeasesGrowWithAStallAndAreNotOverstated` and `TestCopyThatRenewalExtendsBeforeItIsListedIsNotReclaimed`.
- **Cost:** After a long stall, garbage that nothing frees holds its space for up to 2L/3. Early in a stall, `status` understates the leases of listed files. The longest lease at once was rejected, because every short outage would then keep garbage for L.
