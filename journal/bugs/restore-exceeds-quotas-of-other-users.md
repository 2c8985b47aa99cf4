# A restore exceeded the quotas of other users

- **Found by:** an independent tester (a model).
- **Symptom:** Three restores took a file's owner, or a reader who had augmented it, to 24 MB of a quota of 10 MB.
- **Cause:** Only the caller's account was checked.
- **Fix:** The restore withdraws the additions of a user who would exceed their quota. If that user's own entries exceed it, the restore exits 4.
- **Test:** `TestRestoreKeepsTheQuotaOfAnotherOwner`, `TestRestoreWithdrawsAnAdditionThatExceedsItsUsersQuota`.
- **Cost:** A tree with entries of a colleague whose quota is full must be restored in parts. The withdrawal stops at half of a command's work, and leaves the rest charged.
