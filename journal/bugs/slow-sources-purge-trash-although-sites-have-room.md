# Slow sources purged the trash of a site that repair did not need

- **Found by:** an independent tester (a model).
- **Symptom:** With sources that sent 1 MB/s, the trash of a full site was purged although two fast sites were nearly empty.
- **Cause:** What a target had received was taken for the rate of its link, and the excess was assigned to the unmeasured sites, which were the full ones.
- **Fix:** A measured rate matters only once a repair is overdue and a source has sent at least twice as fast as it does now; see [the purge](../purge-decision.md).
- **Test:** `TestOverdueRepairPurgesNothingWhileItsSourcesAreTheLimit`, `TestTrashIsPurgedIfTheFreeSpaceCannotBeReachedInTime`.
- **Cost:** Space behind a slow link is given up after W/2 instead of W/16.
