# A slow deletion finished a half-saved directory

- **Found by:** an independent tester (a model) of a fix, before any release.
- **Symptom:** A recursive deletion removed an unsaved file, and spent 4 s in a subdirectory. The watch and `get` exited 0.
- **Cause:** Only a deletion in the same directory postponed the [withdrawal of a name](deleted-file-of-killed-job-fails-next-job.md).
- **Fix:** One below it does too.
- **Test:** `TestDeletionInASubdirectoryPostponesAWithdrawal`.
- **Cost:** None.
