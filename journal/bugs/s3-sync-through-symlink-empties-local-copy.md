# An S3 sync through a symlink emptied the local copy

- **Found by:** an independent tester (a model).
- **Symptom:** `aws s3 sync --delete` and `rclone sync` deleted every file, and exited 0.
- **Cause:** A prefix through a symlink listed as empty.
- **Fix:** A listing, GET or HEAD that a symlink to a directory hides gets 409 with the real path.
- **Test:** `TestAPI/symlink-prefix`.
- **Cost:** One more request for an absent key or prefix.
