# Repair in the hold waited beyond W for a slow adoption

- **Found by:** an independent tester (a model). It was never released.
- **Symptom:** With W = 40 s, about 80 of 128 extents were below k after 52 s, beside an empty depot. With a leader restart every 7 s, all were.
- **Cause:** Repair waited as long as a depot listed one batch in each W/4, and each new leader began that timeout again.
- **Fix:** Each heartbeat has the time since the depot first heard of the catalog's epoch. The wait ends W/2 after the first depot with a listed replica of the extent did.
- **Test:** `TestRepairWaitsForAProgressingAdoptionOnlyHalfTheWindow`, `TestWaitForAdoptionOutlastsARestartOfTheLeader`, `TestHeartbeatCarriesTheAgeOfTheHighestEpoch`.
- **Cost:** Two fields in the heartbeat. If adoption takes longer than W/2, repair makes the remaining copies at other sites. The wait starts again if all depots of an extent restart.
- **Failed attempt:** counting from the extent's oldest outage or the leader's first wait. Both are in a manager's memory, and [late depots got no wait](late-depots-fill-in-the-hold.md). That rule remains for depots of earlier releases.
