# An earlier leader freed allocations during the hold

- **Found by:** an independent tester (a model).
- **Symptom:** A tree that was purged after a backup was listed again by the restore, and then freed when its depots returned.
- **Cause:** A job retried its frees for up to L, whatever happened to the catalog.
- **Fix:** Each attempt needs a linearizable view of the same epoch, with no hold.
- **Test:** `TestPendingFreeIsDroppedInANewEpoch`.
- **Cost:** One read barrier for each attempt, and no frees without a quorum. Not measured.
