# A moved file stayed a placeholder

- **Found by:** an independent tester (a model).
- **Symptom:** After `mv` onto a declared name, readers in place got ENODATA.
- **Cause:** A move confirmed no name.
- **Fix:** The move of one file confirms it.
- **Test:** `TestMoveOntoADeclaredNameConfirmsIt`.
- **Cost:** None.
