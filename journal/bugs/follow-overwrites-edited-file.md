# `get --follow` overwrote an edited file

- **Found by:** a model.
- **Symptom:** New content or a rename replaced a file that the user had edited while the follower ran.
- **Cause:** A follower's delivery log begins empty, so it could not tell an edit from what an earlier `get` had left, and replaced both. A subscription checked before it synced the new file, and so lost an edit made during that sync.
- **Fix:** A file that the log lacks moves to `NAME.~VERSION~` if its ctime is after the follower's start. The first file that the follower writes corrects that time for the file system's clock. The check follows the sync.
- **Test:** `TestFollowerKeepsAnEditedFileThatIsReplaced`, `TestSubscriberKeepsAFileThatIsEditedDuringTheSyncOfItsSuccessor`, and the control `TestFollowerReplacesTheFilesOfAnEarlierDownload`.
- **Cost:** One more `stat` for each file. A file that differed before the start is still replaced, as by any `get`. Two followers in one LOCAL can take a version that only the other has seen for an edit, and keep it (seen: 1 of 40 files).
