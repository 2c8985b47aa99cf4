# A paused source purged the trash although a healthy site had room

- **Found by:** an independent tester (a model).
- **Symptom:** A source was paused during a repair, and the whole trash of a full site was purged at once.
- **Cause:** The stalled copy was charged to its target, whose site then left the shortage.
- **Fix:** No penalty starts a purge; see [the purge](../purge-decision.md). A copy whose sources are offline or have failed is not charged to its target.
- **Test:** `TestPenaltyOfTheSitesWithSpacePurgesNothingUntilTheRepairIsOverdue`, `TestCopyFromASourceThatWentOfflineIsNotChargedToItsTarget`, `TestPurgeForAPartOfARepairWaitsUntilThatIsOverdue`.
- **Cost:** If the only free space is at a site that takes no copies, repair waits for W/2, or W/8 for a last replica.
- **The first case again:** It passes in about 7 of 8 runs. It ends 20 s after the second loss, which is exactly W/2. In the three failures that were traced, the file had reached the large site, and only the full one could take its third replica. The purge came at 20 s, as the rule says.
  A wrong guess was that one sample of spare bandwidth had made the repair overdue. Requiring that for W/8 (cf0120d1) changed nothing, and was undone: the probes of an idle depot could restart that period for ever.
