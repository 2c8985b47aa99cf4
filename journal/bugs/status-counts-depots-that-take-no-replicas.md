# `status` counted depots that were too old to take replicas

- **Found by:** an independent tester (a model).
- **Symptom:** With depots of the first or second release, `status` reported room for uploads and repair, although both failed.
- **Cause:** Nothing in their heartbeats says that they lack `Fill`.
- **Fix:** Each manager sends one empty `Fill` to each process whose heartbeats do not prove the fourth release. One that lacks the call has no room, and is `unusable`.
- **Test:** `TestDepotWithoutFillHasNoRoomUntilItRestarts`.
- **Cost:** Old clients can no longer upload to such depots either.
