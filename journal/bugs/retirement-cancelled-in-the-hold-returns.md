# A retirement that was cancelled during the hold returned

- **Found by:** an independent tester (a model).
- **Symptom:** After a restore that had lost a repeated `depot retire`, `drain --cancel` exited 0, and the depot was draining again within seconds.
- **Cause:** During the hold, a retiring depot got an error in place of the answer that its request was discarded. It learned that only after the cancellation.
- **Fix:** That answer comes before the check of the hold.
- **Test:** `TestRetirementThatIsCancelledInTheHoldIsForgotten`.
- **Cost:** None. A cancellation before the depot has asked is still undone.
