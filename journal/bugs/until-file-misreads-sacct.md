# An until-file with `sacct`'s output is misread (open)

- **Found by:** an independent tester (a model).
- **Symptom:** `PREEMPTED`, `CANCELLED by UID` in parsable output, and a failed task beyond 4 KiB counted as successes. A cancelled step of a completed job counted as a failure, since 454541d. The texts were written by the tester, without Slurm.
- **Cause:** The patterns do not parse rows, and only 4 KiB are read.
- **Fix:** None was tried. Each wider pattern has failed some successful run.
- **Test:** None.
- **Cost:** None.
