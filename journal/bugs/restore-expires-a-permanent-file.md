# A restored catalog expired a file whose retention had been removed

- **Found by:** an independent tester (a model).
- **Symptom:** The retention in the backup ran again before the owner could repeat `policy set`, and the file was purged.
- **Cause:** Expiry ignored unconfirmed owners.
- **Fix:** `expireContent` postpones the files of an owner who has not run `confirm-modes`.
- **Test:** `TestNoFileExpiresBeforeItsOwnerHasConfirmedARestore`.
- **Cost:** Such a file expires up to one more retention, or a minute, after the confirmation.
