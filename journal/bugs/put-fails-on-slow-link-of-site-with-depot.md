# `put` failed on the slow link of a site that has a depot

- **Found by:** an independent tester (a model).
- **Symptom:** On 2 Mbit/s, `put` saved under 0.4 MB of 42 and exited 4, although all depots were healthy.
- **Cause:** The site's depot took 32 MiB at once, and a dozen pulls then stalled each other. A starved batch timed out while others advanced.
- **Fix:** Batches that are over 20 s behind wait at the writer's site, and none times out while new bytes leave that site. A first attempt waited for a measured rate. That needs 1 MiB, which the stalled pulls took 11 s to move, and one run saved only 3.5 MB in 130 s. A smaller least window was rejected unmeasured: a fast link's first rate is far too low.
- **Test:** `TestBatchesCrossASlowLinkInOrderAndNoneTimesOut`.
- **Cost:** The first 5 s on such a link are mostly wasted.
