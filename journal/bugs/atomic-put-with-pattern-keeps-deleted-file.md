# `put --atomic` with a pattern keeps a deleted file

- **Found by:** an independent tester (a model).
- **Symptom:** It changed nothing, and exited 0.
- **Cause:** With any pattern, a subset counted as published.
- **Fix:** With `--atomic`, a subset is a new version. See [the publication check](../publication-check.md).
- **Test:** `TestPublicationCheck/atomic_put_with_a_pattern`.
- **Cost:** None.
