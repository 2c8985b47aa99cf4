# A move to an unselected path was not reported

- **Found by:** an independent tester (a model).
- **Symptom:** `get --follow` exited 0, and `subscribe` printed nothing, without the output.
- **Cause:** Any move within REMOTE counted as no loss.
- **Fix:** What is undelivered, and not selected at its new path, is reported like a removal.
- **Test:** `TestSubscriberReportsWhatLeftBeforeItsDelivery`.
- **Cost:** None.
