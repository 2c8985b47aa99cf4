# `get --partial` mixed a staged output with the copy of a removed one

- **Found by:** an independent tester (a model).
- **Symptom:** It wrote the staged files beside those of a version that had been downloaded and then removed, and exited 0.
- **Cause:** Only the catalog was asked whether another version had the name.
- **Fix:** The copy's label counts too, and the copy of a staged output gets one. The staged version goes to `NAME.~incomplete-N~`; if LOCAL itself is the copy, `get` exits 6.
- **Test:** `TestPartialGetNeverMixesAStagedOutputWithAnotherCopy`.
- **Cost:** None.
