# `catalog release` gave up the copies on depots that it did not know

- **Found by:** an independent tester (a model).
- **Symptom:** Depots that joined after the backup and were down at the release returned with the only copies, which then expired.
- **Cause:** The release checked only the depots in the restored table, and nothing put the hold back.
- **Fix:** A depot that has allocations, and is new or was forgotten before the epoch, begins the hold again. A release whose inventory is older than that is rejected.
- **Test:** `TestDepotFromTheLostIntervalRestartsTheHold`.
- **Cost:** The operator may have to release more than once.
- **Rejected:** requiring `--force` while any extent is lost. Files purged after the backup make that true of most restores, and a routine `--force` would also skip the other checks.
- **Failed attempt:** restarting the hold only for unknown names. A second tester (a model) lost a copy on a forgotten depot that had returned after the backup.
- **Same cause:** a release just after the restored manager started, before newer depots had reconnected. Another tester (a model) found that.
