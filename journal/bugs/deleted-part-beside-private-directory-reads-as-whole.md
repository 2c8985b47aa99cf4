# An output read as whole after the deletion of an unsaved part beside a private directory

- **Found by:** a developer (a model), from the code.
- **Symptom:** One user's host deleted its unsaved part of an output, whose other files were in another user's private subdirectory. `get` by that user exited 0.
- **Cause:** `isPartlySaved` took a total of 0 files for an empty output, although totals omit what the caller may not list.
- **Fix:** Uncounted entries count as files. `addEmptyPartCandidates` keeps the same test, which there only makes an output wait.
- **Test:** `TestUploadsBesideOtherUsersAndJobs/deleted_part_beside_a_private_one`.
- **Cost:** None.
