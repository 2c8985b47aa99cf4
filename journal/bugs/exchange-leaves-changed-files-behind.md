# An exchange of directories left changed and hard-linked files behind

- **Found by:** an independent tester (a model).
- **Symptom:** A job exchanged `a` and `b`, and appended to a file within the same scan. Its old version stayed in the remote `a`, and `get` exited 0. So did a file with a second hard link.
- **Cause:** The renames of a cycle were replaced only by those of unchanged files without other links.
- **Fix:** A file whose inode is at the same path below the renamed directory counts too.
- **Test:** `TestUploadsBesideOtherUsersAndJobs/exchange_moves_changed_and_linked_files`.
- **Cost:** The old version of a changed file goes to the trash, and the file is sent again in full.
