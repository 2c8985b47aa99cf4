# A running copy to a slow target kept an extent below k

- **Found by:** an independent tester (a model).
- **Symptom:** With W = 60 s and one of three targets at 2 Mbit/s, one extent of 32 MiB stayed below k for over 80 s while two fast sites were idle.
- **Cause:** No second copy started while one was running, and a copy ended only if it received nothing at all.
- **Fix:** A repair that has run for W/8 and needs as long again is repeated at another site, if the same source sites have filled another site fast enough to finish four times sooner. Each such measurement justifies one repetition, so slow sources get little extra load.
- **Test:** `TestRepairAtASlowTargetIsRepeatedOnceItsSourcesAreKnownToBeFast`.
- **Cost:** Such a batch is sent twice. The first copy from those sources needed [another fix](first-repair-at-slow-target-misses-window.md).
