# Replacement copies that were never listed kept their space for the longest lease

- **Found by:** an independent tester (a model).
- **Symptom:** After a loss of quorum during a repeated `put`, eight copies stayed unlisted for up to 72 h.
- **Cause:** They were stored with the longest lease, and freed only if their transfer failed.
- **Fix:** They start with the short lease of other copies. If their confirmation or commit fails, the manager frees the unlisted ones once no command can list them.
- **Test:** `TestReplacementCopiesThatWereNotListedAreFreedOnceNoCommandCanListThem`.
- **Cost:** None. A manager that dies between the confirmation and that cleanup still leaves them to their lease.
