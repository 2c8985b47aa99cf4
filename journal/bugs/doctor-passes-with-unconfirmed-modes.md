# `doctor` passed with unconfirmed modes

- **Found by:** an independent tester (a model).
- **Symptom:** After `catalog release`, no user could read another's files, and `doctor` exited 0.
- **Cause:** Only the inventory reported unconfirmed modes.
- **Fix:** The status has them, and `status` and `doctor` name `confirm-modes`.
- **Test:** `TestRestoreOpensNothingUntilTheModesAreConfirmed`.
- **Cost:** `doctor` exits 1 after a restore or recovery until every user, or an admin for all, has confirmed.
