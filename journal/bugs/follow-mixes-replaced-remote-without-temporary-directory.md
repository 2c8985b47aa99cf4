# Without `$TMPDIR`, a follower mixed two trees

- **Found by:** an independent tester (a model).
- **Symptom:** Exit 0 with files of a removed REMOTE and of its successor.
- **Cause:** The delivery log dropped the records that it could not write, and only recorded names move aside.
- **Fix:** Such records stay in memory.
- **Test:** `TestFollowerRetiresItsRootWithoutATemporaryDirectory`.
- **Cost:** Memory for one key per file while the log is unwritable. Not measured.
