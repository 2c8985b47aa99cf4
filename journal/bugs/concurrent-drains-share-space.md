# Two concurrent drains were admitted to the same space

- **Found by:** an independent tester (a model).
- **Symptom:** Two depots of one site were both draining, although the third could not take their data.
- **Cause:** Each estimate counted the other depot, and the state machine dropped only sites that were wholly draining.
- **Fix:** An estimate says how many depots each site had. For each that has begun to drain since, the state machine subtracts the site's largest. That covers uploads and augments too. An estimate for each depot was rejected, because every upload command would carry it.
- **Test:** `TestConcurrentDrainsAtOneSiteDoNotShareSpace`.
- **Cost:** A request that races with the drain of a small depot may be refused although it fits. Three fields in estimates of space; earlier log entries lack them, and so keep their effect.
