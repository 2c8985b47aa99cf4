# A moved file stayed a placeholder

- **Found by:** an independent tester (a model).
- **Symptom:** After `mv` onto a declared name, readers in place got ENODATA.
- **Cause:** A move confirmed no name.
- **Fix:** It confirms that of each file.
- **Test:** `TestMoveOntoADeclaredNameConfirmsIt`.
- **Cost:** None.
