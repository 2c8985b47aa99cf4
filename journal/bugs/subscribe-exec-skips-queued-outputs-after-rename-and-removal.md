# `--exec` skipped queued outputs after a rename and a removal

- **Found by:** an independent tester (a model).
- **Symptom:** Queued outputs were renamed, and then left REMOTE before the subscriber's next poll. It renamed its copy, and never ran `--exec` on them.
- **Cause:** The queue got no new name that the feed was expected to announce, and the removal cancelled that announcement.
- **Fix:** The queue follows every move of the copy. An announcement of a name that is still waiting adds nothing.
- **Test:** `TestQueuedOutputsAreProcessedAfterARenameAndARemoval`.
- **Cost:** An output whose turn comes between its rename and the announcement of that is processed twice.
