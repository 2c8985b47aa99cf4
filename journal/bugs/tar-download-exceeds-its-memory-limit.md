# `get --tar` exceeded its memory limit

- **Found by:** an independent tester (a model).
- **Symptom:** With a slow reader it peaked at up to 658 MiB, and the documented limit is 512 MiB.
- **Cause:** The queue alone could take 512 MiB.
- **Fix:** It takes at most 288 MiB.
- **Test:** `TestTarReadsAheadOfABlockedOutputOnlyUpToItsLimit`.
- **Cost:** Less read-ahead behind a slow depot. The effect on throughput was not measured.
