# Errors after the tenth did not affect the exit code

- **Found by:** an independent tester (a model).
- **Symptom:** With ten local clashes and a removed file, `get --follow` exited 1 instead of 6.
- **Cause:** Later errors were only counted. `put` did the same after the twentieth.
- **Fix:** Both also keep the first error of each kind.
- **Test:** `TestMostSevereErrorIsReportedAfterManyOthers`.
- **Cost:** None.
