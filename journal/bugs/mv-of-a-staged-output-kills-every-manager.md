# `mv` of a staged output stopped every manager

- **Found by:** an independent tester (a model).
- **Symptom:** `mv /run/.depotfs-staged-ID/chk1` onto an existing directory made every manager panic, also at each restart.
- **Cause:** `mergeDirectory` marked the last recorded change as a merge, but none is recorded for a staged path.
- **Fix:** Commands refuse staged paths, and [a panic is a rejection](../failed-commands.md). Such a move in a log of format 5 now takes effect.
- **Test:** `TestCommandsRefuseStagedPaths`, `TestLogOfFormat5ThatStoppedTheManagersIsApplied` and `TestRandomCommandsNeverFailAnInvariant`.
- **Cost:** A staged output can be reached only by closing its run, or with `get --partial`.
