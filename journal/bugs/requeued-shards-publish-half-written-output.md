# The shards of a requeued job published a half-written output

**Found by:** an independent tester (a model).

**Symptom:** The killed job's `chk_3` was published once the requeued job had written `chk_2` again.

**Cause:** The manual passed `--attempt "$SLURM_JOB_ID"`, which a requeued job keeps.

**Fix:** It adds the restart count.

**Test:** `TestShardedWatchOfTheManualHasAnotherAttemptAfterARequeue`.

**Cost:** None.
