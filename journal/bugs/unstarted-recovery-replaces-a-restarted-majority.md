# A prepared recovery replaced the newer catalog of a restarted majority

- **Found by:** an independent tester (a model).
- **Symptom:** A recovery or restore was prepared without `--force` while the majority was down. That majority came back. The prepared manager then started, and an acknowledged file was gone.
- **Cause:** Its first start checked only for a leader. A restarted majority elects none, because it waits for that manager.
- **Fix:** `rebuild.json` has the end of the log before the rebuild. The first start also fails if a reachable manager is beyond it, and names the commands that keep or replace that catalog.
- **Test:** `TestUnstartedRebuildReplacesNoCatalogOfARestartedMajority`.
- **Cost:** A recovered manager also exits if another with a slightly longer log starts before it. So tests that start both at once recover the one with the longer log, as the procedure says.
