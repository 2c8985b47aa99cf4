# A manager that was activated at once never reported that it serves

- **Found by:** `TestAbandonedRecoveryStopsWhenItReturns`.
- **Symptom:** After a second forced recovery without depots, starting the manager of a local cluster timed out, although it ran.
- **Cause:** Only the first listener took the serving lock. With an empty [depot set](../depot-quorum.md), the activation closed it before its first `Accept`.
- **Fix:** Each new listener takes the lock.
- **Test:** The same.
- **Cost:** None.
