# A `chmod` after a restore unprotected only copies

- **Found by:** an independent tester (a model).
- **Symptom:** After a restore, a `chmod -R` or `mv` let the next job's `put` send a file whose source had been removed to the trash.
- **Cause:** `MayBeOnlyCopy` compared the entry's revision with the epoch, and every change raises that.
- **Fix:** A file's age is that of its content ID. Rewriting such a file, or moving a directory from before the epoch, marks the directories above as possibly holding an only copy.
- **Test:** `TestChangesAfterARestoreKeepAFileWhoseReceiptMayBeLost`.
- **Cost:** A move or replacement of a directory reads one more row after a restore. A symlink has no content ID, so one that is moved or gets another owner still loses this protection.
