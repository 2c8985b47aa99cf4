# The comparison of an archive failed under another group

- **Found by:** an independent tester (a model).
- **Symptom:** `get --tar - | cmp - ARCHIVE` reported a difference in an intact archive.
- **Cause:** Each header had the IDs of the process.
- **Fix:** They are 0.
- **Test:** `TestTarHasWholeRecordsNoOwnerAndOnlyValidPaxRecords`, which shows this only when it does not run as root.
- **Cost:** An extraction by root gives the files to root.
