# Repair in the hold took the space that adoption needed

- **Found by:** an independent tester (a model).
- **Symptom:** On depots that were 80% full, a restore left 13 to 24 of 220 extents below k. After a second restore up to 169 were unreadable, although the depots had their bytes.
- **Cause:** Repair did not know what adoption was about to list. It copied extents to depots that had them unlisted, and the hold freed neither copy. Adoption copies before it frees, so it stopped on a full depot.
- **Fix:** The two share an `AdoptionTable`. Repair counts the site of a planned adoption, or of an online depot that has not been surveyed, as one that has the extent, and makes only the remaining copies. A new depot ends a pass of adoption after its current batches, so that it is surveyed.
- **Test:** `TestRepairLeavesTheFreeSpaceOfADepotToAdoption`, and those in `reconcile/adoptions_test.go`.
- **Cost:** In the hold, repair waits for one survey after a change of leader or the arrival of a depot, at most W/8, also for an extent on its last replica. It waits W/4 for an adoption that hangs.
- **Limit:** uploads, the repair of a real loss and copies above k can still fill a depot in the hold. Adoption there then needs another depot's space.
