# An old backup replaced a working catalog without `--force`

- **Found by:** an independent tester (a model).
- **Symptom:** A backup of three sites was restored at two of them during a partition. It then replaced the catalog of the other five, and their later files were gone.
- **Cause:** The activation counted only the backup's depots.
- **Fix:** Depots store the cluster's current set of depots, and an activation needs a [quorum](../depot-quorum.md) of the newest one too.
- **Test:** `TestRestoreOfABackupFromBeforeTheGrowthWaitsForTheNewSites`.
- **Cost:** An unforced restore of an old backup needs the newer depots, which must know the manager's address.
