# `rm` of a staging directory stopped every manager

- **Found by:** an independent tester (a model).
- **Symptom:** After `rm -r /run/.depotfs-staged-ID` and `uploads abort /run`, the next `trash empty` or expiry of the trash stopped every manager, also at each restart.
- **Cause:** The abort purged the removed directory but kept its record in the trash. A record without an entry was reported as a storage error, which stops a manager.
- **Fix:** Commands refuse staged paths, and [a failed invariant is a rejection](../failed-commands.md). The first command of format 6 deletes such records, and a staging directory that is already in the trash is purged with its record.
- **Test:** `TestCommandsRefuseStagedPaths`, `TestLogOfFormat5ThatStoppedTheManagersIsApplied`, `TestPanicOrFailedInvariantRejectsACommandWithoutAChange` and `TestManagerThatCannotApplyItsLogStillRenews`.
- **Cost:** The upgrade reads each record of the trash once.
