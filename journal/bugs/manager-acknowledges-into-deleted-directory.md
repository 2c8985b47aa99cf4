# Managers acknowledged changes into deleted files

- **Found by:** an independent tester (a model).
- **Symptom:** The data directories of three running managers were emptied 30 s apart. All stayed `ready`, a `put` exited 0, and after a restart the catalog was gone.
- **Cause:** Writes and syncs of unlinked files succeed, and nothing looked at the paths until Pebble next created a file.
- **Fix:** `failstop.Monitor` records the files that must exist, and the manager checks them every second. It is rebuilt if another manager is intact. Otherwise a restart would lose the last copy, so it reports the fault, refuses changes, and still serves reads and a backup.
- **Test:** `TestMonitorReportsOnlyFilesThatAnotherProgramDeletes`, `TestRunningManagerWhoseFilesAreDeletedIsRebuiltUnlessItHasTheLastCopy`.
- **Cost:** One `stat` a second for each file (not measured). For up to about 4 s, the manager still acknowledges other managers' entries. The last copy lasts only until Pebble next needs a new file.
