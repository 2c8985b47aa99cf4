# An overwrite exhausted another user's quota

- **Found by:** an independent tester (a model).
- **Symptom:** A reader had augmented 10 bytes, which their owner replaced by 5 MB. The reader could save nothing.
- **Cause:** Additions passed to the new content, and only the caller's quota was checked.
- **Fix:** An overwrite or append withdraws an addition that would no longer fit its user's quota.
- **Test:** `TestOverwriteDropsAnAdditionThatExceedsItsUsersQuota`.
- **Cost:** The reader is not told.
