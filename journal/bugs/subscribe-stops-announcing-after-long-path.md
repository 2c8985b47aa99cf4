# One long path stopped all announcements

- **Found by:** an independent tester (a model).
- **Symptom:** No later output was announced or processed.
- **Cause:** Parents were synced by their full local path, which exceeded `PATH_MAX`, and the error failed every later batch.
- **Fix:** They are opened relative to LOCAL. One that is no longer a directory is skipped.
- **Test:** `TestLongPathBlocksNoAnnouncement`.
- **Cost:** None.
