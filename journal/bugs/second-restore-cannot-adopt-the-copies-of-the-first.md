# A second restore could not adopt the copies of the first

- **Found by:** a model, from reading the code.
- **Symptom:** An old backup was restored, and then a newer one, on depots that were 70% full. `get` exited 5 with 26 of 70 extents missing.
- **Cause:** The first adoption replaced the allocations that the newer backup lists. Its copies had no tag, so the second could not replace them in turn, and ran out of space.
- **Fix:** Adopted copies have a copy tag.
- **Test:** `TestNearlyFullDepotAdoptsAgainAfterASecondRestore`. On real processes every extent was then readable.
- **Cost:** None.
