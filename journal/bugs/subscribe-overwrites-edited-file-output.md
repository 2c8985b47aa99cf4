# A subscription destroyed edits to a file output

- **Found by:** an independent tester (a model).
- **Symptom:** A rename of its directory, a rename onto it, or new content replaced the edited file. So did a remote `chmod` under `get --follow`.
- **Cause:** Only directory outputs consulted the delivery log, and a moved file was downloaded again to announce it.
- **Fix:** A delivery with no new content downloads nothing. Before a subscription replaces a file that the log lacks, it moves it to `NAME.~VERSION~`.
- **Test:** `TestSubscriberKeepsAnEditedFileOutput`, `TestFollowerKeepsAnEditedFileWhoseModeChanges`.
- **Cost:** From the first replacement on, the log is indexed in memory, with one 8-byte key for each delivered file. Not measured.
