# One reader's trim put another over quota

- **Found by:** an independent tester (a model).
- **Symptom:** The second reader was charged 2,000,000 bytes against a quota of 20,000. `trim --replicas` exited 6.
- **Cause:** Withdrawn replicas passed to a user who had asked for as many, without a check of the quota, and the task took them for a later change. No release had this bug.
- **Fix:** They pass only within the quota, summed over the command. A trim is in effect if only the requests of others exceed its count.
- **Test:** `TestWithdrawnReplicasPassToAnotherReaderOnlyWithinTheQuota`.
- **Cost:** A user without the quota loses the replicas that another had paid for.
