# An output that had lost files arrived with no notice

- **Found by:** an independent tester (a model).
- **Symptom:** "Delivered", with 0 of 4 files, after they had expired during a stop.
- **Cause:** A removal was compared only with the backlog at or below its path, never with the output above it.
- **Fix:** A removal from an output in the backlog is reported if it took data that was not delivered. The rest is still delivered, because removing a file is also how an owner corrects an output.
- **Test:** `TestSubscriberReportsWhatLeftBeforeItsDelivery`.
- **Cost:** After such a removal the feed waits for the running deliveries, as after a rename. Not measured.
