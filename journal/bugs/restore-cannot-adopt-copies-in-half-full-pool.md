# A restore could not adopt the copies on depots that were over half full

- **Found by:** an independent tester (a model).
- **Symptom:** 36 of 50 extents stayed missing, although all replicas were intact.
- **Cause:** Adoption copies each allocation, and nothing was freed during the hold.
- **Fix:** On a depot that is short of space, an allocation of repair or of an ended upload is freed once its copy on that depot is listed. Batches fit the free space.
- **Test:** `TestNearlyFullDepotAdoptsAllOfItsCopies`.
- **Cost:** A depot with no room for one extent still needs another depot's space.
