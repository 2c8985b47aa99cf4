# Repair waited for a slow depot instead of purging trash

- **Found by:** an independent tester (a model).
- **Symptom:** 16 of 40 extents were below k after 2 W, with all of the trash still at seven fast sites.
- **Cause:** A scan asked whether the copies fit, not whether they would arrive in time.
- **Fix:** The leader measures each site that has had a queue for W/16. Its space counts only for what it can receive in W/2, and room for the rest is made elsewhere. Such a site is no target for moves, and no reason to avoid an excluded site.
- **Test:** `TestTrashIsPurgedIfTheFreeSpaceCannotBeReachedInTime` and `TestRepairUsesAnExcludedSiteIfTheOthersAreTooSlow`.
- **Cost:** If slow sources are the limit, trash may be purged with no gain. Copies that have started still wait for the slow link. Speed not measured.
