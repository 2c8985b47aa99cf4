# Removed managers kept serving their own catalog after a recovery

- **Found by:** an independent tester (a model).
- **Symptom:** A majority that was only cut off returned, and two catalogs acknowledged uploads.
- **Cause:** The new group dropped the envelopes of non-members without an answer.
- **Fix:** It now tells a non-member of an earlier epoch to stop. A manager whose certificate a peer refuses as revoked stops too.
- **Test:** `TestManagersRemovedAfterARecoveryStopWhenTheyReturn`.
- **Cost:** Such a manager exits, and renews nothing. Managers that reach no member of the new group still cannot learn of it.
