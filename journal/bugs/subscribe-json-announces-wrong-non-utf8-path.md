# `subscribe --json` named a path that does not exist

- **Found by:** an independent tester (a model).
- **Symptom:** A name that is not UTF-8 got U+FFFD.
- **Cause:** The event had only a JSON string. So had `get --dry-run` and `checksum`.
- **Fix:** They add `path_base64`, as `ls` does.
- **Test:** `testProgramRunsAtLeastOnce`.
- **Cost:** None.
