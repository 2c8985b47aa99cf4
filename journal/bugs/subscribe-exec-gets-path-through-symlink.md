# `--exec` got a path that led out of LOCAL

- **Found by:** a model.
- **Symptom:** Shown in the test: `a/thesis` was queued, `a` was renamed, and a symlink got its name. The program then deleted `thesis` in the target.
- **Cause:** The check that a queued output still exists followed symlinks in its parents.
- **Fix:** It follows none below LOCAL.
- **Test:** `TestQueuedOutputIsNotProcessedThroughASymlink`.
- **Cost:** None.
