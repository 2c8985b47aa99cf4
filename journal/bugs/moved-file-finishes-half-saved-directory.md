# A moved file finished a half-saved directory

- **Found by:** an independent tester (a model) of a fix, before any release.
- **Symptom:** After `mv step1/summary . && rm -r step1`, the watch and `get` exited 0 without an unsaved file.
- **Cause:** [A directory counted as moved](renamed-directory-fails-successful-job.md) if any of its files appeared elsewhere.
- **Fix:** That file's new directory must also have the inode of the former one.
- **Test:** `TestEndOfAWatchHidesNothing`, "moved file".
- **Cost:** One map entry for each directory.
