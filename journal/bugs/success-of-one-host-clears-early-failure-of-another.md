# One host's success cleared another's early failure

**Found by:** an independent tester (a model).

**Symptom:** A host failed within 5 s of the start of another watch, which then finished the run.

**Cause:** Requests in those 5 s were taken for late ones of a killed, earlier job.

**Fix:** Any request after the start of the watch counts. A host that is killed before its next heartbeat [may still look like an earlier job](host-that-stops-near-the-start-is-not-awaited.md).

**Test:** `TestWatch/early_failure_outlasts_later_host`.

**Cost:** A really delayed request of a killed job leaves the run for a later `put`.
