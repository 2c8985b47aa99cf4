# A subscription never delivered a directory at the path of a removed file

- **Found by:** an independent tester (a model).
- **Symptom:** Every output below it failed with "exists and is not a directory".
- **Cause:** The copy of the removed file stayed in the way.
- **Fix:** It moves to `NAME.~VERSION~` when the directory appears.
- **Test:** `TestSubscriberDeliversADirectoryAtThePathOfARemovedFile`.
- **Cost:** One `stat` for each directory.
