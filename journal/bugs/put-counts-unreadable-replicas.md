# `put` succeeded on replicas that were known to be unreadable

- **Found by:** an independent tester (a model).
- **Symptom:** A depot's reads failed or hung during a long `put`. It exited 0, and its commit marked those replicas as verified again.
- **Cause:** A confirmation is a probe, which reads nothing, and answered OK for an allocation whose last read had failed.
- **Fix:** The probe reports that failure, until a verification succeeds. A confirmation does not ask a depot whose reads hang.
- **Test:** `TestCommitDoesNotCountAReplicaWhoseLastReadFailed` and `TestCommitDoesNotCountADepotWhoseReadsHang`.
- **Cost:** After a transient read error, an upload may store that replica again.
