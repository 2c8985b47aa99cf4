# A restore revived a user who was revoked after the backup

- **Found by:** a model, from the documented steps of a restore.
- **Symptom:** The restored managers answered that user until the operator repeated the revocation.
- **Cause:** The revocation was in the lost interval. Only depots remember it.
- **Fix:** `catalog restore` and `manager recover` ask the depots for their lists. Before the manager starts, they revoke each user and device that two sites name, or one if there is no other. If no admin login is left, they add a new admin for `admin.json`.
- **Test:** `TestUserStaysRevokedAfterARestore`, `TestRestoreAddsAnAdminIfThoseOfTheBackupAreRevoked`, `TestRevocationNeedsTheDepotsOfTwoSites`.
- **Cost:** Lying depots at two sites can revoke users at a restore. The command names them, so the operator can stop those depots and restore again.
- **Second fix:** Depots that were down during the command gave no list, and revocations of nodes were not repeated. The [activation](../restore-activation.md) now waits for most sites, and the leader asks the others during the hold.
