# A private path opened after its directory left a removed tree

- **Found by:** an independent tester (a model).
- **Symptom:** After `rm -r /run` and `trash restore /run/sub /kept`, a save recreated the private `/run/sub` public. `trash empty /run/sub` did the same to a private `/run/sub/inner`.
- **Cause:** Former subdirectories are found through the removed tree, and a part that left it got no tombstone, or none for its subdirectories.
- **Fix:** It leaves the same tombstones as a directory that leaves a moved tree.
- **Test:** `TestPartThatLeavesARemovedTreeKeepsTheProtectionOfItsPath`.
- **Cost:** Up to two more tombstones for each such restore or purge.
