# A watch with `--part` exited at a recovery

- **Found by:** an independent tester (a model).
- **Symptom:** Idle part watches exited 6 after a `manager recover` that lost nothing.
- **Cause:** Only the requests that passed through `Session.fail` turned the rejection of an earlier epoch into a new session.
- **Fix:** `Engine.Put` opens a new session after that rejection from any request.
- **Test:** `TestPartWatchesBelowAnotherUsersDirectoryOutlastARecovery`.
- **Cost:** None.
