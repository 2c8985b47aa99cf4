# `tar --delete` damaged an archive of `get --tar`

- **Found by:** an independent tester (a model).
- **Symptom:** GNU tar exited 0, and damaged or dropped other members.
- **Cause:** The last record was not padded to 10,240 bytes.
- **Fix:** A complete archive is padded.
- **Test:** `TestTarHasWholeRecordsNoOwnerAndOnlyValidPaxRecords`.
- **Cost:** An archive of an earlier release has other bytes. Writes still have unequal sizes, so a tape device needs `dd obs=`.
