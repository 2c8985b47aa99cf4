# A second restore reused versions

- **Found by:** an independent tester (a model).
- **Symptom:** A running mount stayed stale after the backup was restored on a second manager.
- **Cause:** Both restores chose epoch 1, since no surviving manager had seen the first.
- **Fix:** Depots store the highest epoch from their heartbeats, and a restore or recovery asks them. A depot's claim counts for at most 16 epochs.
- **Test:** `TestRepeatedRestoreReusesNoEpoch`.
- **Cost:** A new file, `epoch.json`. An epoch can still be reused if no depot that saw it is reachable.
- **Rejected:** an epoch from the wall clock. Versions would exceed 2^53, which JSON readers round.
