# A merging `mv` finished an unfinished tree

- **Found by:** the fault run, seed 1 with `-many-hosts`, before any release.
- **Symptom:** `mv` merged another tree into that of a cancelled `put`. It supplied the missing names, and a follower exited 0.
- **Cause:** The fix of [a moved file that stayed a placeholder](moved-file-stays-a-placeholder.md) confirmed the name of each moved file, also in a merge.
- **Fix:** Only the move of one file confirms its name.
- **Test:** `TestMergeOntoDeclaredNamesConfirmsNone`.
- **Cost:** None.
