# A paused source purged the trash although a healthy site had room

- **Found by:** an independent tester (a model).
- **Symptom:** A source was paused during a repair, and the whole trash of a full site was purged at once.
- **Cause:** The stalled copy was charged to its target, whose site then left the shortage.
- **Fix:** No penalty starts a purge; see [the purge](../purge-decision.md). A copy whose sources are offline or have failed is not charged to its target. The script then still failed in 3 of 4 runs on a saturated machine. Passing runs showed a penalty at the target and an overdue last replica together, so one sample of spare bandwidth would suffice for a purge. A source must now have had that for W/8.
- **Test:** `TestPenaltyOfTheSitesWithSpacePurgesNothingUntilTheRepairIsOverdue`, `TestCopyFromASourceThatWentOfflineIsNotChargedToItsTarget`, `TestPurgeForAPartOfARepairWaitsUntilThatIsOverdue`.
- **Cost:** If the only free space is at a site that takes no copies, repair waits for W/2, or W/8 for a last replica.
