# The fifth release replaced its catalog before it refused a backup of format 6

- **Found by:** an independent tester (a model).
- **Symptom:** `catalog restore --force` of c67f7504 ingested a backup of format 6, and only then failed. That manager no longer started. No release wrote such a backup.
- **Cause:** The format of the rows had risen, but not the versions in the first lines of a backup, which alone are checked beforehand.
- **Fix:** Both are 6.
- **Test:** `TestSnapshotVersionRisesWithTheFormat`.
- **Cost:** The client of the fifth release cannot take a backup of an upgraded cluster.
