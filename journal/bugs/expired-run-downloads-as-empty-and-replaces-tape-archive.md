# An expired run downloaded as an empty one

- **Found by:** an independent tester (a model).
- **Symptom:** `get --tar` exited 0 with no file, and the guide's line replaced the archive with that.
- **Cause:** Expiry left the directories.
- **Fix:** A content records the tree of its `policy set`, and a directory that a `put --retention` has created it. What has no file left there follows to the trash, entry by entry, so that one restore brings back the tree. The guide's line overwrites no archive.
- **Test:** `TestExpiryRemovesTheDirectoriesThatItEmpties`, `TestRunIsFoundAgedAndRestored`.
- **Cost:** A tree stays if it is unfinished, has over 1,024 directories and symlinks, or has other users' or later entries. So does one whose retention an earlier release set.
