# A restore revived logins that could not be revoked

- **Found by:** an independent tester (a model).
- **Symptom:** An admin who was added and revoked after the backup worked again, was not listed, and `user revoke` exited 3.
- **Cause:** The catalog accepted any certificate that it did not list as revoked, but revocation needed a record. Backups and `manager remove` did not consult the catalog at all.
- **Fix:** After the first restore or recovery, a user's certificate must match a device of the catalog. Both carry the epoch of the login, so adding the name again does not revive the old certificate. Unknown names can be revoked during the hold. The restore writes `admin.json`, so the operator keeps a login.
- **Test:** `TestRestoredCatalogRefusesUnknownLogins`, `TestUnknownNamesCanBeRevokedOnlyDuringTheHold`, `TestRestoreInAnOldNodeDirectory`.
- **Cost:** Users who logged in after the backup need new tokens. A backup and `manager remove` now need a catalog whose digest is confirmed. A misspelt name is revoked without an error during the hold.
