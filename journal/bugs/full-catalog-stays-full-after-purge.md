# A full catalog stayed full after a purge

- **Found by:** an independent tester (a model).
- **Symptom:** On a disk of 1 GiB, uploads stayed refused after every entry had been purged.
- **Cause:** Pebble frees the space of deleted rows only as further writes cause flushes and compactions, and the refusal had stopped those writes.
- **Fix:** A manager compacts its catalog while that has taken the disk's reserve.
- **Test:** `TestFilledDiskRegainsTheSpaceOfDeletedRowsWithoutFurtherWrites`.
- **Cost:** In that state a manager compacts for up to a tenth of the time, also if nothing was deleted.
