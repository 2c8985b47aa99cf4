# A restore unprotected only copies

- **Found by:** an independent tester (a model).
- **Symptom:** A file whose source was removed after the backup was replaced by the next job's.
- **Cause:** Its receipt was in the lost interval.
- **Fix:** A replacement preserves each entry that has a source fingerprint and last changed before the epoch.
- **Test:** `TestFileWhoseReceiptMayBeLostIsPreservedOnce`.
- **Cost:** After a restore or recovery, the first replacement of each such file leaves a `NAME.~VERSION~`, even if its source was never removed.

That cost cannot be avoided. The restored catalog is the same whether or not the receipt was issued, and an equal inode number proves nothing, because a new file often gets that of a removed one.
