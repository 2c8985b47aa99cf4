# A restore in an old copy of a node directory ignored the other managers

- **Found by:** an independent tester (a model).
- **Symptom:** It needed no `--force` beside a working catalog, and wiped managers never rejoined.
- **Cause:** It knew only the members in the copy's `membership` file.
- **Fix:** A backup's header lists the members. The restore also asks the depots for managers' addresses, surveys all of them, and takes the newest member list.
- **Test:** `TestRestoreInAnOldNodeDirectory`.
- **Cost:** A field in backup version 4. The restore reads the backup twice, and waits up to 5 s for silent depots.
