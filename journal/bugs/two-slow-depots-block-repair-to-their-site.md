# Slow depots kept repair from the fast depot of their site

- **Found by:** an independent tester (a model).
- **Symptom:** The only possible site had two depots with `--bwlimit 1MB` and one with 15MB. After 1.5 W, 11 of 17 extents of 32 MiB were below k. With one slow depot and extents of 64 MiB, the last extent took 1.3 W.
- **Cause:** The site's window omitted only the longest queue of a lagging depot, so a second one filled it. A slow depot got the next extent as soon as its queue was short. A slow copy is repeated only at another site.
- **Fix:** Partial. For a repair with one possible site and no user transfers at either end, the window omits all lagging queues. A depot whose batch was still receiving after 10 s gets no copy while another of its site would complete all queued tasks sooner.
- **Test:** `TestTwoSlowDepotsLeaveTheSiteWindowToAThird`, `TestSlowDepotLeavesTheLastRepairsToAFasterOneAtItsSite`.
- **Cost:** The only possible site may have a batch queued at each depot. A depot that has stalled may stay unused for a minute, while another of its site receives.
- **Open:** With several possible sites, or beside users, two slow depots still fill the window (`TestTwoSlowDepotsLeaveTheSiteWindowToAThirdAmongSeveralSites`). Omitting all queues there was not tried: a slow link with many depots would take a batch for each from faster sites. A slow copy is not repeated at its own site (`TestRepairAtASlowDepotIsRepeatedAtItsSite`).
