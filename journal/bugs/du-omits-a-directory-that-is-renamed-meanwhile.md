# `du -d` omitted or repeated a renamed directory

- **Found by:** an independent tester (a model).
- **Symptom:** Exit 0 with no row, or two.
- **Cause:** Nothing guarded its walk against moves.
- **Fix:** It uses `GuardWalk`, like the other walks.
- **Test:** `TestUsageOfSubdirectoriesFailsAfterAMove`.
- **Cost:** Two more requests, and exit 6 during a move.
