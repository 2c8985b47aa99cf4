# A quiet `put` did not name incomplete outputs

**Found by:** an independent tester (a model).

**Symptom:** With `--quiet`, nothing showed that an output had stayed as `.NAME.~incomplete~`.

**Cause:** Only a notice said so, and notices are progress.

**Fix:** The result has `incomplete_outputs` and `incomplete_paths`, and its line names them.

**Test:** `TestEndOfAWatchHidesNothing/incomplete_output`.

**Cost:** None.
