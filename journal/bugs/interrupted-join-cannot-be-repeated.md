# A join that failed after enrollment used up its name

- **Found by:** an independent tester (a model).
- **Symptom:** After a full disk, every repeat said that the name was in use.
- **Cause:** The key and request ID existed only in memory, so a repeat was a new enrollment.
- **Fix:** The key is stored first, and the request ID follows from it, so the catalog replays its result.
- **Test:** `TestJoinCanBeRepeatedAndRetirementOutlastsARestore`.
- **Cost:** A file during the join. The catalog keeps the result for one to two hours; a later repeat needs another name.
