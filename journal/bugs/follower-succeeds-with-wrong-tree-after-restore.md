# A follower succeeded with a wrong tree after a restore

- **Found by:** an independent tester (a model).
- **Symptom:** Exit 0 with one discarded content, and without a file that the restore had brought back.
- **Cause:** The rescan listed only entries that were newer than the follower's revision, which the restore had discarded.
- **Fix:** The manager names the revision that it went back to. If the feed has seen a change since then, a follower exits 6. A subscription delivers again the outputs that still have a copy, or all of them if it began or retired a directory since then.
- **Test:** `TestFollowerFailsOnlyIfARestoreUndoesWhatItGot`, `TestSubscriberGetsBackRestoredContentButNoDeletedOutput`, `TestSubscriberThatBeganAfterTheBackupGetsRelistedOutputs`.
- **Cost:** After such a restore, those outputs are hashed, announced and processed again. New optional fields in `position.json`.
