# A private `NAME.tmp` was recreated public

- **Found by:** an independent tester (a model).
- **Symptom:** After `chmod 700` and a move, the next `put` to that path was readable.
- **Cause:** The [inheritance from the final name](successor-of-private-output-is-readable-under-temporary-name.md) replaced the path's own rules instead of adding to them.
- **Fix:** Both limit a directory's mode, unless its predecessor has itself become `NAME`.
- **Test:** `TestTemporaryNameIsNoMoreOpenThanItsOwnPath`.
- **Cost:** None.
