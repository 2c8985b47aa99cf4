# A restore revives a user who was revoked after the backup

- **Found by:** a model, from the documented steps of a restore.
- **Symptom:** The restored managers answer that user until the operator repeats the revocation.
- **Cause:** The revocation was in the lost interval. Only depots remember it.
- **Fix:** None; it is open.
- **Test:** `TestUserStaysRevokedAfterARestore`, which is expected to fail.
- **Cost:** None.
- **Considered, not built:** adopting the depots' lists. A revocation is for good and depots are not trusted, so lying ones could lock out every user and admin, and true ones the only admin that the backup knows. A depot that is down has no list to give.
