# Repair filled the depots that started late after a restore

- **Found by:** an independent tester (a model). It was never released.
- **Symptom:** Nearly full depots started more than W/2 after the restored managers. After a second restore, up to 176 of 220 extents were unreadable, although the depots had their bytes.
- **Cause:** The wait for adoption counted from the start of the leader, so it had ended. Repair then duplicated the depots' unlisted copies, and left no space for the next adoption. A depot that restarted during adoption was not awaited either.
- **Fix:** The wait counts from the arrival of the extent's first source. After it, repair still avoids a site that is about to adopt the extent, if its unlisted bytes exceed half of its free space. A restarted depot is surveyed again.
- **Test:** `TestWaitForAdoptionStartsWhenALateSourceArrives`, `TestOverdueRepairLeavesNearlyFullDepotsToAdoption`, `TestRepairWaitsForANewSurveyOfARestartedDepot`.
- **Cost:** If only such a site has room, the extent gets its copy at the rate of that adoption. In the hold, each restart of a depot causes one survey.
