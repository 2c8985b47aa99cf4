# The guide's ageing recipe never expired a file when it was repeated

- **Found by:** an independent tester (a model).
- **Symptom:** Each run restarted the retention, and overrode `--retention never`.
- **Cause:** `policy set` could not tell a repetition from an extension.
- **Fix:** `--if-unset` skips the files that expire, or that `policy set` has made permanent. The recipe has it.
- **Test:** `TestRepeatedRetentionCanKeepWhatWasChosen`.
- **Cost:** One flag. A `never` of an earlier release is not recorded.
