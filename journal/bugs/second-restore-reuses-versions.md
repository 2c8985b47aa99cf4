# A second restore reused versions

- **Found by:** an independent tester (a model).
- **Symptom:** A running mount stayed stale after the backup was restored on a second manager.
- **Cause:** Both restores chose epoch 1, since no surviving manager had seen the first.
- **Fix:** Depots store the highest epoch from their heartbeats, and a restore or recovery asks them. A depot's claim counts for at most 256 epochs. A restore that no depot answers skips 16 to 31 epochs: without that, a second tester (a model) got the same epoch again, and the other managers never joined.
- **Test:** `TestRepeatedRestoreReusesNoEpoch`.
- **Cost:** A new file, `epoch.json`. Two restores from the same old backup and node directory, both with every depot down, can still choose an equal or lower epoch; nothing that survives records the first.
- **Rejected:** an epoch from the wall clock. Versions would exceed 2^53, which JSON readers round.
- **Follow-up:** a model forced a lower epoch on real processes, and a running mount stayed stale. A mount now drops its cache when a reply is older than its request, and a version of a higher epoch counts as discarded, for `--if-version` and subscriptions (`TestCacheFollowsARestoreToALowerEpoch`, `TestVersionOfAHigherEpochCountsAsDiscarded`). Depots still refuse the lower epoch's frees for L after each of their starts, until `manager recover --force`.
- **Second fix:** the [activation](../restore-activation.md) by most depot sites. Before it, with an equal epoch, 1 time in 16, `--if-version` accepted a version from the first restore, and content IDs can repeat in a running client's cache. The two restores have the same inputs but for the clock, and 8,192 epochs are too few to encode it. Refusing a restore that no depot answers would break the restore of a stopped cluster. `TestRestoresThatNoDepotAnswersChooseDistinctEpochs` covers it.
