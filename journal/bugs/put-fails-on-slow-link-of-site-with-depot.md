# `put` failed on the slow link of a site that has a depot

- **Found by:** an independent tester (a model).
- **Symptom:** On 2 Mbit/s, `put` saved under 0.4 MB of 42 and exited 4, although all depots were healthy.
- **Cause:** The site's depot took 32 MiB at once, and a dozen pulls then stalled each other. Each replacement of a late one added load. A starved batch timed out while others advanced.
- **Fix:** Batches that are over 20 s behind wait at the writer's site, and none times out while new bytes leave that site. While such a backlog lasts, only a stalled transfer is replaced.
- **Test:** `TestBatchesCrossASlowLinkInOrderAndNoneTimesOut`. Its network is fair and loses nothing, so only the runs below show the replacements.
- **Cost:** The first 5 s on such a link are mostly wasted. During a backlog, a paused depot costs a third of `--timeout`, not a second.

| Attempt | MB saved in 130 s, of 32 that the link carries, on a busy machine |
|---|---|
| Defer batches once the link has a measured rate | 3.5. A rate needs 1 MiB, which the stalled pulls moved only after 11 s in another run |
| Assume 256 KiB/s until then, and open new batches as deferred | 4.3, 4.3, and one run above 6.5. Transfers that were nearly complete were cancelled as stragglers, and pulls between other sites raised the link's rate ninefold |
| Count only pulls from the writer's site, wait longer for a source that has begun, and cancel a straggler no sooner than it could be repeated | 0.2 to 16.7 in six runs |
| **Instead of that last rule, replace nothing but stalls during a backlog** | 12.7 to 20.9 in six runs |
