# A moved file inherited a policy that did not fit

- **Found by:** a model, from reading the code.
- **Symptom:** `mv` onto a file with more replicas exited 4 just after the managers had restarted, charged the moved file's owner beyond their quota, or left k = 4 with only three usable sites.
- **Cause:** The estimate of free space lacked the depots that had not reported. Only the caller's quota was checked. The higher k of one file was combined with the exclusions of the other.
- **Fix:** Such a move is retried until every depot is known. Its caller is credited with, and charged for, the replicas that it adds to another user's file. The last exclusions are dropped until the target fits.
- **Test:** `TestOnlyAMoveThatInheritsAPolicyWaitsForHeartbeats`, `TestMoveChargesInheritedReplicasToItsCaller`, `TestMoveInheritsNoExclusionThatLeavesTooFewSites`.
- **Cost:** After a restart, that move waits as long as an `augment` does.
