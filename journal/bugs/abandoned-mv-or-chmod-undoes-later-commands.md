# An `mv` or `chmod` that has exited 7 undoes later commands

- **Found by:** an independent tester (a model).
- **Symptom:** After a client's link was down for 4 s, late moves replaced 1 and 4 of 1,920 files that a later `put` had saved at their destinations. Those go to the trash. A late `chmod 644` undid a later `chmod 600` for 1 of 1,920 files.
- **Cause:** A request has no expiry, as in [the late `rm`](abandoned-rm-deletes-a-later-put.md). `MoveRequest` has conditions only on its source and on the destination's parent, and a later save at the destination changes neither. `ChangeAccessRequest` has no condition.
- **Fix:** [Validity periods](../command-validity.md). A version condition on a move's destination and on an access change would not have covered `chmod -R` or a merge of directories.
- **Test:** `TestCommandThatHasFailedAsUnavailableNeverTakesEffectLater`.
