# A restore failed with a year-old copy of a node directory

- **Found by:** an independent tester (a model).
- **Symptom:** The manager ran, but every client refused its expired certificate.
- **Cause:** A manager renewed its certificate by a TLS call to itself.
- **Fix:** It signs the certificate with its own copy of the authority: at a start, before a restore, and when due.
- **Test:** `TestRestoreInAnOldNodeDirectory`.
- **Cost:** None.
