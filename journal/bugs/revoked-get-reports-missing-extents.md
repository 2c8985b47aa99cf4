# A `get` whose login was revoked reported missing extents

- **Found by:** an independent tester (a model).
- **Symptom:** `user revoke` during a download. `get` waited for its timeout, exited 5, and named most of a healthy file as missing.
- **Cause:** A depot's refusal counts as unreachable, because no depot is trusted. The managers' refusal of the next lookup was ignored like an outage.
- **Fix:** That refusal ends the download, with exit code 1.
- **Test:** `TestRevokedLoginIsNotReportedAsMissingExtents`.
- **Cost:** None.
