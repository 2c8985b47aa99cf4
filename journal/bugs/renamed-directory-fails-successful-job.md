# A renamed directory failed a successful job

- **Found by:** an independent tester (a model) of a fix, before any release.
- **Symptom:** After `mv work results`, every file was saved, but the watch exited 6 for a name below `work`.
- **Cause:** A watch keeps the missing names of a directory that vanishes partly saved, and took a rename for that.
- **Fix:** A directory counts as moved if its inode appears elsewhere, with a file of the same inode and mtime. Its inode alone was rejected: ext4 reuses it at once.
- **Test:** `TestEndOfAWatchHidesNothing`, "renamed directory".
- **Cost:** Two map entries for each file outside outputs. The saved files also stay under the former name, as before.
