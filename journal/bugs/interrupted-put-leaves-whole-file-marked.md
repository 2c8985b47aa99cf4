# An interrupted `put --remove-source` left a whole file marked

- **Found by:** an independent tester (a model).
- **Symptom:** The `put` replaced a half-written file, removed its source and was stopped. After a repeat, `get` of the whole file still exited 6. No release had this.
- **Cause:** The mark is [cleared after all commits](overwrite-clears-the-mark-of-a-half-written-file.md), but the source was removed after its own. Only a `put` that finds the source clears the mark.
- **Fix:** Such a source is removed at the end of the pass.
- **Test:** `TestMarksOfUnsavedParts/source_outlasts_the_mark`.
- **Cost:** That source keeps its local space until the other files are saved.
