# `NAME.tmp` got the wider group of `NAME`

- **Found by:** an independent tester (a model).
- **Symptom:** Members of that group read a new directory of mode 750, whose parent has a narrower one.
- **Cause:** The [inheritance from the final name](successor-of-private-output-is-readable-under-temporary-name.md) gives the group before the rename. The leak that it fixed was worse.
- **Fix:** It gets the narrower of the two groups, and a flag. At the rename, a flagged entry takes the group of what it replaces, even if its mode was inherited. `chmod` and `chown` clear the flag.
- **Test:** `TestTemporaryNameGetsNoWiderGroupThanItsParent`, `TestChmodOfATemporaryNameKeepsItsGroupAtTheRename`.
- **Cost:** One scan of the members per command and pair of groups. Not measured. A rename reads its tree once more.
- **Failed attempt:** choosing the narrower group without the flag. The entry then kept that group after its rename, which `testRenameKeepsModeGroupAndPolicy` rightly forbids.
- **Follow-up:** a tester (a model) found that new names in the directory kept the narrower group. They now inherit the flag, and the rename gives them their parent's group (`TestNewNamesInATemporaryDirectoryGetTheGroupAtTheRename`).
