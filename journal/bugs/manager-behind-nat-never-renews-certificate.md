# A manager behind NAT never renewed its certificate

- **Found by:** an independent tester (a model).
- **Symptom:** Renewal timed out where the host could not reach its own public address.
- **Cause:** A manager renewed its certificate by a TLS call to itself.
- **Fix:** It signs the certificate with its own copy of the authority: at a start, before a restore, and when due.
- **Test:** `TestRestoreInAnOldNodeDirectory`.
- **Cost:** None.
