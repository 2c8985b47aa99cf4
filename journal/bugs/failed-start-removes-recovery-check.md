# A start that failed ended the check of a prepared recovery

- **Found by:** an independent tester (a model).
- **Symptom:** After `manager recover`, a start exited because its port was in use. A later one replaced the newer catalog of a restarted majority without `--force`.
- **Cause:** `rebuild.json` was removed as soon as the check had passed.
- **Fix:** It is removed once the manager listens.
- **Test:** The case `failed start` of `TestUnstartedRebuildReplacesNoCatalogOfARestartedMajority`.
- **Cost:** None.
- **Second fix:** Another tester (a model) showed that a start which failed after that, as without `authority.pem`, still removed the file. It now goes only at the [activation](../restore-activation.md); see `TestStartWithoutTheAuthorityKeepsTheCheckOfARecovery`.
