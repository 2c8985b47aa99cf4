# A rename dropped outputs from the `--exec` queue

- **Found by:** an independent tester (a model).
- **Symptom:** Four of five announced outputs were skipped.
- **Cause:** The queue relied on a new announcement, which an unselected name never gets.
- **Fix:** A followed move queues such outputs under their new names.
- **Test:** `TestQueuedOutputsAreProcessedOnceAfterARename`.
- **Cost:** None.
