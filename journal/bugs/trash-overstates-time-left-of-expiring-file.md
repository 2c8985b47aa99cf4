# The trash overstated the time of an expiring file

- **Found by:** an independent tester (a model).
- **Symptom:** It showed 24 h, and the restore of its tree exited 0 without it.
- **Cause:** The listing ignored the retention, and an expiry inside a tree left no record.
- **Fix:** A file shows the earlier time. The expiry leaves a purge tombstone, so restoring the removed tree exits 1. A [later fix](restore-by-id-hides-an-expired-part.md) covers `--id` and overwritten trees.
- **Test:** `TestTrashShowsNoMoreTimeThanTheRetention`, `TestExpiryInsideARemovedTreeCountsAsAPurge`, `TestRestoreReportsAPurgedPartOfATree`.
- **Cost:** One more row read per listed file. Not measured.
