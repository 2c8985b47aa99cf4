# An until-file with `137:9`, `0,1` or `0 -9` counted as a success

- **Found by:** an independent tester (a model).
- **Symptom:** The failed run was finished, and its sources were removed.
- **Cause:** [The patterns for lists](until-file-with-several-statuses-counts-as-success.md) knew no commas, signs or leading zeros, and took every pair with two nonzero fields for a time of day.
- **Fix:** They accept those. Only a pair from `10:00` to `23:59`, or with a leading zero, is a time.
- **Test:** `FuzzUntilFileFailsOnlyWithANonzeroInteger`.
- **Cost:** `9:30` and `2027 01 09` now count as failures. Text such as `FAILED` or `rc=137` is still no status, since `date > FILE` and `echo done > FILE` must succeed.
