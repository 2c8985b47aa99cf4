# `depot retire` succeeded during the hold

- **Found by:** an independent tester (a model).
- **Symptom:** It exited 0 for a depot with the only, still unlisted, copies.
- **Cause:** Progress counted listed replicas alone. Adoption ran only every T/4, and a drained depot was forgotten during the hold too.
- **Fix:** Neither `retire` nor `drain` reports zero during the hold, only revoked depots are forgotten then, and adoption starts as soon as a depot begins to answer.
- **Test:** `TestDrainDoesNotEndDuringTheHold`.
- **Cost:** A lender must wait for the release before taking a disk back.
