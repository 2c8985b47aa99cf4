# A follower kept a half-written output under its name

- **Found by:** an independent tester (a model).
- **Symptom:** The close of a run renamed `plt2` to `.plt2.~incomplete~`. The follower exited 0 with both.
- **Cause:** The close is logged like a change of access, after which a manager no longer names the earlier renames of the same poll.
- **Fix:** Such a change says whose access to directories it can affect. The close of a run affects nobody's, and no change affects an admin's.
- **Test:** `TestReaderFollowsARenameUnlessItsOwnAccessHasChangedSince`.
- **Cost:** None.
