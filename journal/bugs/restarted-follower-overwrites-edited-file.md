# A restarted `get --follow` overwrote an edited file

- **Found by:** an independent tester (a model).
- **Symptom:** A file that the user had edited during the first follower was replaced by the second, without a notice.
- **Cause:** A follower took every file that was older than its start for an earlier download's.
- **Fix:** That holds only for the first follower of a directory, and only where files can have labels. A follower also labels the identical files that it keeps. Otherwise a differing file without a valid label moves to `NAME.~VERSION~`.
- **Test:** `TestRestartedFollowerKeepsAnEditedFile`.
- **Cost:** Without extended attributes, a follower keeps an earlier download's version of each changed file as `NAME.~VERSION~`. The first follower still replaces what a plain `get` has left, edited or not, as a repeated `get` would.
