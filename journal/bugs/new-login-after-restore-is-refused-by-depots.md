# After a restore, a new login got the name of a revoked device

- **Found by:** an independent tester (a model).
- **Symptom:** The login exited 0, and then every depot refused it: `put` exited 4 and `cat` 5.
- **Cause:** Depots keep revoked names for good, and the restored catalog reused a name that it had lost.
- **Fix:** After a restore or recovery, a login asks online depots at up to five sites for the user's revoked devices, and takes the next free name, such as `laptop-2`.
- **Test:** `TestLoginAfterARestoreAvoidsTheNameOfALostRevocation`.
- **Cost:** Up to five requests and 2 s for each login in such a cluster. If no upgraded depot answers, the name can still repeat; a second token then works.
- **Rejected:** the epoch in every device name. `user revoke --device NAME` would then miss the device that `login --device NAME` created.
