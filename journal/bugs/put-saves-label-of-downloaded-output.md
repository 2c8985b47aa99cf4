# `put` saved the label of a downloaded output

- **Found by:** an independent tester (a model).
- **Symptom:** After a `get` to a file system without extended attributes, a `put` of that copy saved the hidden label, and every `get` of the result exited 1. No release had this.
- **Cause:** Only a watch's scanner skipped such names, not the walk.
- **Fix:** The walk skips the label, and the removal of a source deletes it.
- **Test:** `TestLabelOfADownloadIsSkippedAndRemovedWithItsDirectory`.
- **Cost:** A client of an earlier release still saves it.
