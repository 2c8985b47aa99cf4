# A depot that only the leader could not reach was never audited

- **Found by:** an independent tester (a model).
- **Symptom:** 30 changed replicas were still verified after eight audit cycles.
- **Cause:** Only the leader audits, other managers' renewals kept the depot online, and one depot is too few to move leadership.
- **Fix:** The [read check](depot-that-cannot-send-stays-verified.md) keeps such a depot offline at the leader, so its replicas are replaced.
- **Test:** `TestDepotThatSendsOnlyHeartbeatsIsOfflineUntilABlockArrives`.
- **Cost:** A fault of one path copies a whole depot's replicas. Auditing through another manager would avoid that, but the leader could still neither copy to the depot nor free on it.
