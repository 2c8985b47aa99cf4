# A host that was killed during an outage counted as an earlier job

- **Found by:** an independent tester (a model).
- **Symptom:** Watch B began while the managers were down, and watch A was killed. B succeeded, and `get` exited 0 without A's part.
- **Cause:** B compared A's last request with the first listing that it got, after the outage.
- **Fix:** If that listing comes 8 s or more after the start, each upload that still counts as running belongs to this job.
- **Test:** `TestHostThatStopsDuringAnOutageIsNoEarlierJob`.
- **Cost:** A job that was killed just before such an outage leaves the run for a later `put`. A host that sends no request after another's prompt start still looks like an earlier job.
