# A running upload never used a depot at its new address

- **Found by:** an independent tester (a model).
- **Symptom:** With three sites, `put` exited 4 and a watch hung, although the depot was online again within a second.
- **Cause:** The allocations that waited to be freed were keyed by the old address. Each tick asked for that depot's condition, which sent its probe to the old address.
- **Fix:** They are keyed by depot ID, and use the address of the latest directory.
- **Test:** `TestDepotIsUsedAtItsNewAddress`.
- **Cost:** None.
