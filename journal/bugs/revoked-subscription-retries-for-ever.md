# A revoked user's `subscribe` never exited

- **Found by:** an independent tester (a model).
- **Symptom:** It printed one notice and kept retrying.
- **Cause:** It outlasted every error of the managers, and a revocation is permanent.
- **Fix:** A refused certificate ends it with exit code 1.
- **Test:** `TestSubscriptionOfARevokedUserExits`.
- **Cost:** None.
