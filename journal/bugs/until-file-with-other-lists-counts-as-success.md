# An until-file with `137:9`, `0,1`, `FAILED` or `rc=137` counted as a success

- **Found by:** an independent tester (a model).
- **Symptom:** The failed run was finished, and its sources were removed.
- **Cause:** [The patterns for lists](until-file-with-several-statuses-counts-as-success.md) knew no commas, signs or leading zeros, and took every pair with two nonzero fields for a time of day.
- **Fix:** They accept those. Only a pair from `10:00` to `23:59`, or with a leading zero, is a time. A further pattern matches Slurm's states of a failed job, and a lone word or labelled status. Other text stays a success, since `date > FILE` and `echo done > FILE` must succeed.
- **Test:** `FuzzUntilFileFailsOnlyWithANonzeroInteger`, `TestUntilFileReportsAFailureInWords`.
- **Cost:** `9:30` and `2027 01 09` now count as failures. So do `0 FAILED` and `status 200`.
- **Failed attempt:** Matching Slurm's states anywhere in the text failed runs that wrote `PASSED 12 FAILED 0`, or were requeued.
