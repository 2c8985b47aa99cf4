# A missing journal file made a depot delete data

- **Found by:** an independent tester (a model).
- **Symptom:** Without its active file, a depot started with 0 of 3,000 allocations. Without the spare one, and after one failed start, it had 354.
- **Cause:** Replay fell back to the older snapshot, and a start resized both files to the smaller size before it wrote a snapshot.
- **Fix:** The depot refuses to start without the active file, and a resize keeps every replayed frame.
- **Test:** `TestStoreWithoutItsActiveJournalDeletesNothing` and `TestResizeBeforeTheFirstRewriteKeepsTheReplayedFrames`.
- **Cost:** Such a depot needs an operator. The format is unchanged.
