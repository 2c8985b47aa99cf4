# A used token worked again after a restore

- **Found by:** an independent tester (a model).
- **Symptom:** An expired single-use token gave a second admin login.
- **Cause:** Its use count and the catalog time both came from the backup.
- **Fix:** A token is valid only in the epoch that created it.
- **Test:** `TestTokenEndsWithItsEpoch`.
- **Cost:** Unused tokens must be created again after a restore or recovery.
