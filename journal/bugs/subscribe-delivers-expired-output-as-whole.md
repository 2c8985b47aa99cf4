# An output that had lost files arrived with no notice

- **Found by:** an independent tester (a model).
- **Symptom:** "Delivered", with 0 of 4 files, after they had expired during a stop.
- **Cause:** A removal was compared only with the backlog at or below its path, never with the output above it.
- **Fix:** A removal from an output in the backlog is reported if it took data that was not delivered. The rest is still delivered, because removing a file is also how an owner corrects an output.
- **Test:** `TestSubscriberReportsWhatLeftBeforeItsDelivery`.
- **Cost:** After such a removal the feed waits for the running deliveries, as after a rename. Not measured.
- **Left open at first:** the rest gets the output's name, as it does with `get`. The first removal of a deletion file by file is the same request as an owner's correction, and the first
  expiry of an output is the same change as that of a scratch file with a shorter retention. Withholding would never deliver the corrected output, and would give up the last copy of the
  remaining files. So no default is safe in both. `TestOutputThatHasLostAFileDoesNotGetItsName` was expected to fail.
- **Later fix:** The rest arrives as [`NAME.~incomplete~`](../delivery-records.md#the-unit), and the test passes.
