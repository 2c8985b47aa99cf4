# A new login got a name that depots still refused

- **Found by:** an independent tester (a model).
- **Symptom:** After a restore, `put` from a new device exited 4.
- **Cause:** Depots remember revocations, and the lost one could not be repeated, so the catalog issued the name again.
- **Fix:** During the hold, `user revoke --device` accepts a device that the catalog does not know, which reserves its name.
- **Test:** `TestRestoreInAnOldNodeDirectory`.
- **Cost:** None. An operator who skips the step of repeating revocations can still meet this.
