# trash empty succeeded without purging

- **Found by:** an independent tester (a model).
- **Symptom:** A path inside a removed tree, or behind `LINK/`, stayed restorable.
- **Cause:** Nested items were not scanned, and the symlink was not followed.
- **Fix:** Both are now.
- **Test:** `TestEmptyingTheTrashPurgesAPartOfARemovedTree`, `TestSymlinksInArgumentsAreResolved`.
- **Cost:** None known.
