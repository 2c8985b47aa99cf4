# A removed file with a high k blocked an admitted drain

- **Found by:** an independent tester (a model).
- **Symptom:** With a file of k = 5 in the trash of five sites, `drain` was admitted and exited 1, until the trash expired.
- **Cause:** Admission counts live files only, but repair holds the trash to its k.
- **Fix:** The leader purges an item that has a replica on a draining depot, and whose k exceeds the number of sites that remain. It keeps the item while a saved file blocks the drain in the same way.
- **Test:** `TestTrashWithAHighKBlocksNoAdmittedDrain` and `TestOnlyTrashThatAloneBlocksADrainIsPurged`.
- **Cost:** The whole item is purged, as it is for lack of space, also by a lender's `depot retire`.
