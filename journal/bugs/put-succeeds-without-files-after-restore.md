# `put` succeeded without the files that a restore had lost

- **Found by:** an independent tester (a model).
- **Symptom:** Exit 0 with 212 of 300 files saved.
- **Cause:** The upload's token stayed valid in the new epoch, and the client trusted its earlier acknowledgements.
- **Fix:** The catalog rejects a tree upload's token of an earlier epoch, its final request included. The client opens a new session, which compares everything again.
- **Test:** `TestTreeUploadCannotContinueInALaterEpoch`, `TestPutSavesAgainWhatARestoreHasLost`.
- **Cost:** One more comparison after a restore or recovery. An `import` fails and must be repeated.
