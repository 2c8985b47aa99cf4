# A manager exited when one of its files was missing

- **Found by:** an independent tester (a model).
- **Symptom:** After its write-ahead logs or its data directory were deleted, a running manager ended with a fatal error instead of renewing and rebuilding.
- **Cause:** ENOENT from creating or reusing a file reached Pebble's `Fatalf`.
- **Fix:** The fail-stop file system reports it as damage.
- **Test:** `TestWriteThatFindsItsFileMissingCausesAnExit`.
- **Cost:** None.
