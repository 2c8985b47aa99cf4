# A second restore reused versions

- **Found by:** an independent tester (a model).
- **Symptom:** A running mount stayed stale after the backup was restored on a second manager.
- **Cause:** Both restores chose epoch 1, since no surviving manager had seen the first.
- **Fix:** Depots store the highest epoch from their heartbeats, and a restore or recovery asks them. A depot's claim counts for at most 256 epochs. A restore that no depot answers skips 16 to 31 epochs: without that, a second tester (a model) got the same epoch again, and the other managers never joined.
- **Test:** `TestRepeatedRestoreReusesNoEpoch`.
- **Cost:** A new file, `epoch.json`. Two restores from the same old backup and node directory, both with every depot down, can still choose an equal or lower epoch; nothing that survives records the first.
- **Rejected:** an epoch from the wall clock. Versions would exceed 2^53, which JSON readers round.
