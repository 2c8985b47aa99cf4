# bsdtar failed on an archive with a Latin-1 name

- **Found by:** an independent tester (a model).
- **Symptom:** It extracted the member, but exited 1.
- **Cause:** A name that is not UTF-8 went into a pax record.
- **Fix:** Such a member has GNU's header.
- **Test:** `TestTarHasWholeRecordsNoOwnerAndOnlyValidPaxRecords`.
- **Cost:** Its modification time has whole seconds.
