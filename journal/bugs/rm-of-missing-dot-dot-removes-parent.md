# `rm -r /runs/missing/..` removed `/runs`

- **Found by:** an independent tester (a model).
- **Symptom:** Exit 0, also with `--purge` and from Python.
- **Cause:** Path resolution applied `..` without checking what preceded it.
- **Fix:** `..` must follow a directory.
- **Test:** `TestDotDotMustFollowADirectory`.
- **Cost:** None.
