# A subscription never delivered a kept version that was renamed

- **Found by:** an independent tester (a model).
- **Symptom:** After `mv .plt1.~N~ plt1_first`, nothing arrived, and nothing was said.
- **Cause:** The kept version has a record, so that it is not delivered again, but no copy. The rename moved that record, which then looked like a local deletion.
- **Fix:** The rename of a kept version without a copy drops its record.
- **Test:** `TestSubscriberDeliversAKeptVersionThatIsRenamed`.
- **Cost:** One that was delivered under its hidden name, and deleted by the user, arrives again.
