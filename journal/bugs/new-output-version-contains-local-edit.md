# A new version of an output contained a local edit

- **Found by:** an independent tester (a model).
- **Symptom:** The user edited a file of version 1 in place while version 2, which has the same file, was downloaded. Version 2 was published with the edit.
- **Cause:** The staging directory has a hard link to that file, which was verified only at the start.
- **Fix:** After the last download, each linked file is compared with the delivery log, and downloaded if it has changed. A file that changes while it is hashed counts as different.
- **Test:** `TestNewVersionLacksAnEditOfAFileThatItSharesWithTheCopy`.
- **Cost:** One `stat` for each file of a replaced output, and its entries in memory. An edit during the final syncs of the directories counts as one after the delivery.
