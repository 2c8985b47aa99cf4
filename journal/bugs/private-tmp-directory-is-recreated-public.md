# A private `NAME.tmp` was recreated public

- **Found by:** an independent tester (a model).
- **Symptom:** After `chmod 700` and a move, the next `put` to that path was readable. A new `NAME.tmp` also got the wider group of `NAME`.
- **Cause:** The [inheritance from the final name](successor-of-private-output-is-readable-under-temporary-name.md) replaced the path's own rules instead of adding to them.
- **Fix:** Both limit the mode, and the narrower group is chosen.
- **Test:** `TestTemporaryNameIsNoMoreOpenThanItsOwnPath`.
- **Cost:** A scan of the members when the groups differ. Not measured.
