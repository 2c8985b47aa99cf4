# Managers of a replaced catalog still confirmed an admin's changes and backups

- **Found by:** an independent tester (a model).
- **Symptom:** Managers that refused `ls` accepted `user revoke`, `manager remove` and `catalog backup`. Revoking the recovered manager through them discarded the recovered catalog.
- **Cause:** Only the services for files were behind the check of the epoch.
- **Fix:** Every service that reads or changes the catalog for a caller is behind it. Only the status of the group is still answered.
- **Test:** `TestManagersThatAreCutOffFromARecoveredGroupFreeNothingAndStopServing`.
- **Cost:** While depots at two sites falsely report a later epoch, no admin can revoke them; they must be stopped or blocked. Depots still accept the revocations that such managers made before they knew.
