# Four voters waited forever for a lost leader's entry

- **Found by:** an independent tester (a model).
- **Symptom:** A voter restarted beside a cut-off leader, which was then lost. The three connected voters never elected a leader.
- **Cause:** The restarted voter kept the dead leader's last status, whose uncommitted tail then raised every recovery floor.
- **Fix:** The floor is also computed from the live peers alone, and the lower one counts. That is the floor that the voter would have had without ever hearing the lost peer, so it needs the same witnesses. What a lost peer had applied still counts.
- **Test:** `TestRestartedVoterDoesNotWaitForAnEntryThatOnlyTheLostLeaderHad`.
- **Cost:** None.
