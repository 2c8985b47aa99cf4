# Zeros over a journal's header and first frame emptied the depot

- **Found by:** an independent tester (a model).
- **Symptom:** The depot deleted 20 intact data files, and logged nothing about its journal.
- **Cause:** Replay took the file for an interrupted rewrite and used the older one, although that one's copy of the header proved the commit.
- **Fix:** The copy decides. If its generation has no intact frame, as when the file was deleted, the depot refuses to start. A start with the other file missing also no longer truncates the active one before the next snapshot.
- **Test:** `TestZeroedJournalHeaderAndFirstFrameCostOnlyThatFrame`, `TestStoreWithoutItsActiveJournalDeletesNothing` and `TestResizeBeforeTheFirstRewriteKeepsTheReplayedFrames`.
- **Cost:** A depot that has lost its active journal file needs an operator. The format is unchanged.
