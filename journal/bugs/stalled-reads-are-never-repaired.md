# Replicas whose reads hung stayed verified

- **Found by:** an independent tester (a model).
- **Symptom:** `verify` exited 7, nothing was repaired, and two later site failures lost the file.
- **Cause:** A blocked read returns no error, and the depot still sent heartbeats and renewed leases.
- **Fix:** A depot reports in its heartbeat that an open or read of a data file has been blocked for 30 s. Every manager then keeps it offline, so its replicas are replaced and `verify` stops waiting. Marking each replica instead would cost a timeout and a blocked thread for every batch.
- **Test:** `TestBlockedReadIsReportedUntilItReturns` and `TestDepotWithAStalledReadIsOfflineDespiteItsGrants`.
- **Cost:** One blocked file takes its whole depot offline, also as a source for repair, until the read returns or the depot restarts. One timer for each read, not measured. The field `HeartbeatRequest.has_stalled_read`.
