# One disk without inodes refused every upload

- **Found by:** an independent tester (a model).
- **Symptom:** With five nearly empty sites, `put` exited 4 once one depot's disk had no inodes, or its `statfs` failed.
- **Cause:** Such a depot reported no free space and no deficit. It counted as a site of size zero, which raised the number of losses to keep room for.
- **Fix:** A failed `statfs` is a deficit of all bytes. Admission leaves out a site whose depots all take no data on file systems with free space, while k other sites have some. Its trash is still purged for repair.
- **Test:** `TestDepotOverQuotaIsLeftOutOfTheSpaceEstimateWhileKSitesHaveSpace` and `TestDiskThatCannotBeQueriedHasADeficitOfAllItsBytes`.
- **Cost:** Uploads are admitted as if that site were offline.
