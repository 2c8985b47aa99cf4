# Repair in the hold waited beyond W for a slow adoption

- **Found by:** an independent tester (a model). It was never released.
- **Symptom:** With W = 40 s, about 80 of 128 extents were below k after 52 s, beside an empty depot. With a leader restart every 7 s, all were.
- **Cause:** Repair waited as long as a depot listed one batch in each W/4, and each new leader began that timeout again.
- **Fix:** The wait ends W/2 after the extent's oldest outage, or after the leader first waited.
- **Test:** `TestRepairWaitsForAProgressingAdoptionOnlyHalfTheWindow`, `TestWaitForAdoptionIncludesTheOutageBeforeALeadership`.
- **Cost:** If adoption takes longer than W/2, repair duplicates the remaining copies, which can fill a nearly full depot.
- **Still open:** The case with restarts fails as before, because no manager runs for W/2 there. It needs the start of the wait in the catalog. `TestWaitForAdoptionOutlastsARestartOfTheLeader` is expected to fail.
- **Also open, with no test:** Depots that start after W/2 get no wait at all. A tester (a model) then saw 16 and 176 of 220 extents unreadable after a second restore, in 2 of 8 runs. The wait should probably count from each depot's arrival.
