# The rest of a `trash restore` reads as whole after a subdirectory was restored

- **Found by:** an independent tester (a model).
- **Symptom:** A quota interrupted `trash restore run`. After `trash restore run/new`, both `trash restore run other` and `get other` exited 0, with 1 of 5 files.
- **Cause:** Only the newest item of a removal records an interrupted restore, and the subdirectory's restore takes it out of the trash. `selectLastRemoval` and `restoreUploadIDs` rely on it.
- **Fix:** None was tried. One needs a record of the interrupted restore that lasts as long as any item of the removal.
- **Test:** `TestRestoreOfTheRestElsewhereFailsAfterARestoreOfASubdirectory`, expected to fail.
- **Variants without a test:** Repeating `trash restore run` instead can bring back a file of an earlier removal. If nothing is left in the trash, it exits 3 and the tree stays unfinished.
- **Closed in format 5:** see [restore records](../restore-records.md).
