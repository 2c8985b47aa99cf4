# `Client.FS` below a symlink read as empty

- **Found by:** an independent tester (a model).
- **Symptom:** `fs.Glob` found nothing in `/runs/latest`.
- **Cause:** The root was never resolved.
- **Fix:** It is resolved at its first successful use.
- **Test:** `testFileSystem` of `TestDownload`.
- **Cost:** One more request for each file system.
