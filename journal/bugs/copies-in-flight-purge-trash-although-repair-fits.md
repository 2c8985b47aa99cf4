# Running copies counted twice, and purged the trash

- **Found by:** an independent tester (a model).
- **Symptom:** A repair that fitted with a quarter to spare purged the whole trash.
- **Cause:** A depot's free bytes exclude the running copies, whose extents still asked for space.
- **Fix:** The purge uses capacities and listed bytes; see [the purge](../purge-decision.md).
- **Test:** `TestCopiesInFlightPurgeNothing`.
- **Cost:** Unlisted bytes that the leader cannot free delay a purge by up to W/2.
