# A renamed output was not published after the deletion of a lock file

**Found by:** an independent tester (a model).

**Symptom:** It waited for the success of the job, and was never published after a failure.

**Cause:** A deletion withdrew the signal for good, since the job may have been deleting the whole output.

**Fix:** The signal counts again once an output has been written after the deletion, and the run has gone on for `--min-age`. `next` has the same rule.

**Test:** `TestDeletionDelaysAnOutputUntilTheJobWritesOn`.

**Cost:** None.
