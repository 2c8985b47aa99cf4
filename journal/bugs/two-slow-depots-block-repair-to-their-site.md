# Slow depots kept repair from the fast depot of their site

- **Found by:** an independent tester (a model).
- **Symptom:** The only possible site had two depots with `--bwlimit 1MB` and one with 15MB. After 1.5 W, 11 of 17 extents of 32 MiB were below k. With one slow depot and extents of 64 MiB, the last extent took 1.3 W.
- **Cause:** The site's window omits only the longest queue of a lagging depot, so a second one fills it. A slow depot gets the next extent as soon as its queue is empty. A slow copy is repeated only at another site.
- **Fix:** [Slots and hedged copies](../hedged-repair.md).
- **Test:** `TestTwoSlowDepotsLeaveTheSiteWindowToAThird` and `TestRepairAtASlowDepotIsRepeatedAtItsSite`.
- **Failed attempt:** dac4f2f omitted every lagging queue from the window of the only possible site. Two slow depots then met W (43 s of 60 s). But 20 depots behind one link of 2 MB/s all got batches, so repair took 61 to 73 s instead of 57 s (found by a tester, a model). It was reverted.
- **Second failed attempt:** 4b37df8 repeated a late copy at an idle depot of the same site that had been four times as fast. Extents of 64 MiB took 15 s instead of 76 s. With one extent beyond the window
  for an idle depot, two slow depots took 55 s, and the shared link 57 s as before. But with extents of 16 MiB on that link, TCP starved some batches, which were then sent twice: 70 and 81 s in two of four runs,
  against 57 to 61 s in four without the change. Requiring the faster depot to be idle for 3 s, and four times as fast as the others together, still gave 69 s in one of three runs, for a cause that was not traced. It was reverted.
