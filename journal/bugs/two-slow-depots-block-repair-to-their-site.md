# Slow depots kept repair from the fast depot of their site

- **Found by:** an independent tester (a model).
- **Symptom:** The only possible site had two depots with `--bwlimit 1MB` and one with 15MB. After 1.5 W, 11 of 17 extents of 32 MiB were below k. With one slow depot and extents of 64 MiB, the last extent took 1.3 W.
- **Cause:** The site's window omits only the longest queue of a lagging depot, so a second one fills it. A slow depot gets the next extent as soon as its queue is empty. A slow copy is repeated only at another site.
- **Fix:** A repair that would miss its deadline is repeated once another depot of its site is idle, and has meanwhile received from the same source sites fast enough to finish four times sooner. The site then gets no penalty. With extents of 64 MiB, repair took 15 s instead of 76 s.
- **Test:** `TestLateRepairIsRepeatedAtAFasterDepotOfItsSite`, and two beside it.
- **Cost:** Such a batch is sent twice, and its site holds both copies until one is removed.
- **Open:** `TestTwoSlowDepotsLeaveTheSiteWindowToAThird` and `TestRepairAtASlowDepotIsRepeatedAtItsSite`, both expected to fail.
- **Failed attempt:** dac4f2f omitted every lagging queue from the window of the only possible site. Two slow depots then met W (43 s of 60 s). But 20 depots behind one link of 2 MB/s all got batches, so repair took 61 to 73 s instead of 57 s (found by a tester, a model). It was reverted.
