# `du -d` omitted or repeated a renamed directory

- **Found by:** an independent tester (a model).
- **Symptom:** Exit 0 with no row, or two.
- **Cause:** Nothing guarded its walk against moves.
- **Fix:** After a move it walks again, until two walks agree.
- **Test:** `TestUsageListsEachDirectoryOnceDespiteMoves`.
- **Cost:** Two more requests, and up to four walks beside moves.
- **Failed attempt:** failing after any move. A second tester (a model) saw `du -d 1 /` exit 6 in 32 of 150 runs, for moves far below that depth.
