# `du` applied `..` to a symlink's name

- **Found by:** an independent tester (a model).
- **Symptom:** `du /runs/latest/..` gave the size of `/runs`.
- **Cause:** It did not resolve its argument as other commands do.
- **Fix:** It does.
- **Test:** `TestSymlinksInArgumentsAreResolved`.
- **Cost:** None.
