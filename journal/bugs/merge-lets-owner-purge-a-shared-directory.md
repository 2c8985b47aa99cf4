# A merge let the owner of a shared directory purge others' files

- **Found by:** an independent tester (a model).
- **Symptom:** Merged out of a private parent, 1777 became 1700, which its owner could change to 777.
- **Cause:** Only the root of a move was checked for being shared.
- **Fix:** Merged children are checked too, as is a mode that a restore restricts or an upload's rename inherits.
- **Test:** `TestMergeMovesNoSharedDirectory`.
- **Cost:** Such a merge needs an admin.
