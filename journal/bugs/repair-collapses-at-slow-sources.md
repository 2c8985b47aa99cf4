# Repair collapsed when many targets read from two slow sources

- **Found by:** an independent tester (a model).
- **Symptom:** With 24 sites and two sources of 1 MB/s, 160 MiB were not repaired within W = 200 s. With 4 sites it took about 120 s.
- **Cause:** A request that was replaced while it waited for a depot's rate limit kept its tokens. The queue also exceeded the idle timeout of 5 s, so batches dropped what they had received. The new [read check](depot-that-cannot-send-stays-verified.md) could take such a busy source for an unreadable one.
- **Fix:** One request at a time reserves tokens. A copy that has received a block waits 3W/32 for the next, from 5 s to 2 minutes. A depot that keeps sending passes the read check. A window for each source was rejected, because slow targets would fill it.
- **Test:** `TestCancelledRequestsUseNoBandwidth`, `TestFillWaitsLongerOnceABlockHasArrived` and `TestDepotThatIsBusySendingStaysOnline`.
- **Cost:** A copy whose sources all fall silent partway fails up to 2 minutes later. The field `FillRequest.started_idle_timeout_nanos`. In one run the repair took 149 s, against 121 s with 4 sites.
