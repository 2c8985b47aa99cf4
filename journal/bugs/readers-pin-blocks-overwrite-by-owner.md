# A reader's pin failed the owner's overwrite

- **Found by:** an independent tester (a model).
- **Symptom:** `put` and `mv` of a larger version exited 4, because the pinned site could not hold it.
- **Cause:** A successor inherited other users' additions unless their quota refused them.
- **Fix:** `WithdrawRefusedAdditions` also drops a reader's addition that the admission rule refuses. A restore from the trash does likewise.
- **Test:** `TestReadersPinYieldsToASuccessorThatItsSiteCannotHold`.
- **Cost:** One admission check for each reader's addition to an overwritten file. The reader is not told.
