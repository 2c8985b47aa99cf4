# Totals included private directories

- **Found by:** an independent tester (a model).
- **Symptom:** `du` gave a colleague the size of a file in a directory of mode 700. The counts of `mv` and `trash restore` included such entries too.
- **Cause:** A directory's record had one sum for all users.
- **Fix:** The record also sums its descendants by the owners, groups and modes that guard them, and a user's totals omit what fails a guard. A record with too many guards keeps them in rows instead. Ticks fill in the directories of earlier releases.
- **Test:** `TestTotalsOmitAPrivateDirectory`, `guards_test.go`, and the tree model. `testUsageByDepth` expected the leak, and now expects the sizes that the user can list.
- **Cost:** A record grows by up to 1 KiB, and 256 bytes per user of its tree. After an upgrade, totals leak as before for about a second per 2,048 directories. Not measured.
- **Rejected:** a walk for each listed directory. No index separates subdirectories from files, so a `stat` of `/` would read most of the catalog.
