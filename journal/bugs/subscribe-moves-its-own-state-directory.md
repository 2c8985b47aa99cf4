# A subscription moved its own state directory

- **Found by:** an independent tester (a model).
- **Symptom:** After REMOTE was replaced, it exited and had lost its position.
- **Cause:** Excluded remote directories were logged as delivered names, so local entries of those names moved aside too.
- **Fix:** Only required entries are logged, and the state directory never moves, whatever an older log says.
- **Test:** `TestReplacedRootLeavesExcludedDirectoriesInPlace`.
- **Cost:** None.
