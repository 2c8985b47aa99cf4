# A transient read error disqualified the last reachable replica

- **Found by:** an independent tester (a model).
- **Symptom:** A minute after 10 s of `EIO`, a readable last replica had not been copied.
- **Cause:** The catalog spares only the last replica that is stored as verified, and those on dead depots are. Repair read no `unknown` replica.
- **Fix:** An extent with no verified source is copied from its reachable `unknown` replicas. The target verifies every block.
- **Test:** `TestLastReplicaIsCopiedAfterATransientReadError`.
- **Cost:** Such a replica is retried for as long as it is unreadable and the extent has no other. Not measured.
