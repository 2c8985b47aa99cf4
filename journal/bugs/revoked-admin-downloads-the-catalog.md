# A revoked admin could still download the catalog

- **Found by:** an independent tester (a model).
- **Symptom:** `catalog backup` succeeded for up to 250 ms after the revocation.
- **Cause:** It relied on the list of revoked certificates, which managers reload periodically.
- **Fix:** It checks the login in a linearizable view, as `manager remove` now does too.
- **Test:** `TestRestoreInAnOldNodeDirectory`, whose lost login takes the same check.
- **Cost:** None.
