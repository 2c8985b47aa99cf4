# A `put` with a pattern never closed its partial run

**Found by:** an independent tester (a model).

**Symptom:** After `put --partial --exclude X`, the same command without `--partial` left the run unfinished.

**Cause:** No upload with a selection could close a run.

**Fix:** It can if every mark of the run on its root has that selection.

**Test:** `TestEndOfAWatchHidesNothing/partial_with_a_pattern`.

**Cost:** None.
