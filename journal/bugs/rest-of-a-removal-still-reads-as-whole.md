# The rest of an interrupted `trash restore` can still read as whole

**Fixed** since this was written, by [a record of each restore](../restore-records.md). Its test is an ordinary one.

- **Found by:** an independent tester (a model).
- **Symptom:** After `rm -r --purge` of the restored part, a new restore and `get` exit 0 with only the rest. So they do after `mv` of that part, if the new restore is of a subdirectory without the newest file, or that file was restored by name.
- **Cause:** Only the newest item records the interrupted upload, and a purge deletes the upload's mark, as its completion does.
- **Fix:** None was tried. It needs a record of each restored item that outlasts the upload, as there is for purged items.
- **Test:** `TestRestoreOfASubdirectoryFailsIfItsRestoredPartWasMoved`, which is expected to fail. It covers the subdirectory only.
- **Cost:** None.
