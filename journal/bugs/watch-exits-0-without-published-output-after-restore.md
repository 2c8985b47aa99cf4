# A watch exited 0 without a published output after a restore

- **Found by:** an independent tester (a model).
- **Symptom:** The backup had `chk1` staged. It was then published and its source removed. After the restore the watch closed the run, and left it as `.chk1.~incomplete~`.
- **Cause:** The check for lost files accepted a content at any path, a staged one included.
- **Fix:** After a restore or recovery, a removed file that is back in staging counts as lost, so the watch exits 6 and the run stays unfinished.
- **Test:** `TestWatchFailsIfARestoreHasTakenARemovedOutputBackToStaging`.
- **Cost:** The output is not published again. `uploads abort` makes it `.NAME.~incomplete~`, from where its owner can rename it.
