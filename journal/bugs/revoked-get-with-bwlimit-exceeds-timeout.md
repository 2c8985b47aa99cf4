# A revoked `get --bwlimit` ran far beyond its timeout

- **Found by:** an independent tester (a model).
- **Symptom:** With `--bwlimit 1M --timeout 10s`, a `get` of 20 MiB ended 58 s after `user revoke`.
- **Cause:** [The managers' refusal](revoked-get-reports-missing-extents.md) failed only the ranges whose replicas had all been tried, and each refused request is paced.
- **Fix:** It fails all ranges of that call.
- **Test:** `TestRevokedLoginFailsUntriedRangesUnderRateLimit`.
- **Cost:** None.
