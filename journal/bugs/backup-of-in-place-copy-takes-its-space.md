# The backup of a copy in place took the space of the copy

- **Found by:** an independent tester (a model).
- **Symptom:** On a file system without `fallocate`, a `get` that had fitted failed with a full disk on every attempt.
- **Cause:** A regression of [the backup](failed-copy-in-place-destroys-old-file.md), which was given up only if it did not fit itself.
- **Fix:** If what was written and the backup together are as large as the new file, the backup is deleted and the copy repeated. The first version also deleted a backup on another file system or in another user's quota, which left neither version; the same tester found that.
- **Test:** `TestCopyInPlaceGivesUpItsBackupOnlyIfThatMakesRoom`, `TestBackupFreesSpaceOnlyOnItsFileSystemAndInItsQuota`.
- **Cost:** That second copy has no backup.
