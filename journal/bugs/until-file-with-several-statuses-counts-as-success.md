# An until-file with several statuses counted as a success

- **Found by:** an independent tester (a model).
- **Symptom:** With `0` and `1` on two lines, or Slurm's `1:0`, the run was finished.
- **Cause:** Only a single integer was a status.
- **Fix:** A file that holds only integers or `STATUS:SIGNAL` pairs fails the run if one is nonzero. Other text is still a success.
- **Test:** `FuzzUntilFileFailsOnlyWithANonzeroInteger`.
- **Cost:** A time of day without seconds, such as `12:30`, is a failure.
