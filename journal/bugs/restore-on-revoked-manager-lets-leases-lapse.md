# A restore under a revoked name let every lease lapse

- **Found by:** an independent tester (a model).
- **Symptom:** It exited 0, and every depot refused the manager.
- **Cause:** The kept node directory was that of a manager that had since been replaced. Nothing checked its name.
- **Fix:** If the backup, a depot or a manager says that the name is revoked, the restore issues a new one.
- **Test:** `TestManagersRemovedAfterARecoveryStopWhenTheyReturn`.
- **Cost:** None.
