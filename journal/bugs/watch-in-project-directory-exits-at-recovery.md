# A watch in a project directory exited at a recovery

- **Found by:** an independent tester (a model).
- **Symptom:** A watch below another user's directory exited 1 before that user could run `confirm-modes`.
- **Cause:** It took the refusal for a final one.
- **Fix:** A watch that has had a session waits for the confirmation, as for the end of an outage.
- **Test:** `TestPartWatchesBelowAnotherUsersDirectoryOutlastARecovery`.
- **Cost:** None.
