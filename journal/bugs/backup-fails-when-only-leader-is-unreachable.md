# A backup failed on a host that could not reach the leader

- **Found by:** an independent tester (a model).
- **Symptom:** `catalog backup` exited 7, and `doctor` advised `manager recover`, while uploads worked.
- **Cause:** Both needed the leader's own answer.
- **Fix:** A follower that names a silent leader and then serves a linearizable read stands in for it.
- **Test:** `TestReadyFollowerStandsInForAnUnreachableLeader`.
- **Cost:** One more request when the leader does not answer.
