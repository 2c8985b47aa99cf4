# An S3 PUT failed with the timeout of another

- **Found by:** an independent tester (a model).
- **Symptom:** 503 long before its own timeout, or 500 although it was saved.
- **Cause:** Callers shared the failed opening of a session, and its cancelled context.
- **Fix:** A caller with time left waits for a new session, and the check of a late commit uses the session's parent context.
- **Test:** `TestEachCallerOfASharedSessionWaitsForItsOwnTimeout`. Only the bug's script covers the 500.
- **Cost:** None.
