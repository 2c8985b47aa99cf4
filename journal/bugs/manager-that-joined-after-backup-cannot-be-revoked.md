# A manager that joined after the backup could not be revoked

- **Found by:** an independent tester (a model).
- **Symptom:** It voted in the restored group, but `node list` omitted it and `node revoke` exited 3.
- **Cause:** The restore takes the newest member list, and the principals of the backup.
- **Fix:** The leader adds a principal for each member that has none.
- **Test:** `TestManagersRemovedAfterARecoveryStopWhenTheyReturn`.
- **Cost:** None.
