# A kill after a rename mixed a subdirectory with its successor

- **Found by:** an independent tester (a model).
- **Symptom:** After `rm -r a/plots`, `mv a b` and a kill, a new `b/plots` went into the old copy.
- **Cause:** The restarted process does not repeat a rename that was begun, so it left the vacancy at the old path.
- **Fix:** A move that is not followed copies the source's vacancies and unnamed removals to the destination.
- **Test:** `TestRepeatedMoveKeepsARemovedSubdirectoryApart`.
- **Cost:** If the manager can no longer name the removal, the whole renamed copy is retired and downloaded again.
