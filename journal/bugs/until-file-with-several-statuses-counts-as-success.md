# An until-file with several statuses counted as a success

- **Found by:** an independent tester (a model).
- **Symptom:** With `0` and `1` on two lines, or Slurm's `1:0`, the run was finished.
- **Cause:** Only a single integer was a status.
- **Fix:** A file that holds only integers or `STATUS:SIGNAL` pairs fails the run if one is a status from 1 to 999. Other text is still a success.
- **Failed attempt:** Taking any nonzero number for a status failed the runs that write `17:54`, or `0` and a job ID.
- **Test:** `FuzzUntilFileFailsOnlyWithANonzeroInteger`.
- **Cost:** `0` followed by another small number, such as a duration, is a failure.
