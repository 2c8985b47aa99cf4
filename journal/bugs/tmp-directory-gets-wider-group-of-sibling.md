# `NAME.tmp` gets the wider group of `NAME`

- **Found by:** an independent tester (a model).
- **Symptom:** Members of that group read a new directory of mode 750, whose parent has a narrower one.
- **Cause:** The [inheritance from the final name](successor-of-private-output-is-readable-under-temporary-name.md) gives the group before the rename. The leak that it fixed was worse.
- **Fix:** None; it is open.
- **Test:** `TestTemporaryNameGetsNoWiderGroupThanItsParent`, which is expected to fail.
- **Cost:** None.
- **Failed attempt:** choosing the narrower group. The entry then kept that group after its rename, which `testRenameKeepsModeGroupAndPolicy` rightly forbids. The rename would have to tell an inherited mode from one that `chmod` has set.
