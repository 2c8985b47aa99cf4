# A watch ended after a restore to a lower epoch

- **Found by:** an independent tester (a model).
- **Symptom:** After two restores that no depot answered, a running `put --watch` exited 6 and did not save again what was lost.
- **Cause:** Only a token of a lower epoch counted as one from before the restore.
- **Fix:** A token of any other epoch does.
- **Test:** `TestTreeUploadCannotContinueInALaterEpoch`.
- **Cost:** None.
