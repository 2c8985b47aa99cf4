# A killed restore left a part that read as whole

**Found by:** an independent tester (a model).

**Symptom:** `trash restore` of a tree that S3 had removed was killed. `get` exited 0 with 2 to 30 of 1,000 files.

**Cause:** The files return one by one, and nothing marked their directory.

**Fix:** The restore opens an upload, and each item marks its parents in the command that restores it. The upload completes once every path has an entry.

**Test:** `TestRestoredPartIsUnfinishedUntilItsUploadCompletes`.

**Cost:** Two more commands for each such restore; not measured. A tree of which some files were purged needs `uploads abort`. New: `RestoreTrashRequest.upload_id`.
