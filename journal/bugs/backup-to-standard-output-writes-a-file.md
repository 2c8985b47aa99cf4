# `catalog backup -` wrote a file named `-`

- **Found by:** a developer or tester (a model).
- **Symptom:** `catalog backup - > FILE` succeeds with only a message in FILE, and leaves the backup in the working directory. This follows from the code, and was not run.
- **Cause:** `-` was taken for a file name, although other commands take it for a standard stream.
- **Fix:** It is a usage error. `./-` still names that file.
- **Test:** `TestUsageErrors`.
- **Cost:** None.
