# A busy depot with a bandwidth limit went offline

- **Found by:** an independent tester (a model).
- **Symptom:** With 60 downloads from depots that ran with `--bwlimit 1MB`, the leader marked the depots offline, and `status` called their extents lost.
- **Cause:** The leader's one-block read check, added for [depots that cannot send](depot-that-cannot-send-stays-verified.md), queued behind 256 KiB for each download and exceeded its 10 s. Its exception for busy depots counts only bytes to other sites.
- **Fix:** A manager's load of one block skips the queue of the limit. It still takes tokens, so the lender's rate holds.
- **Test:** `TestManagerLoadsOneBlockAheadOfTheBandwidthQueue`.
- **Cost:** Each such load delays the queue by one block and its hash list. Not measured.
