# A depot in a crash loop was never repaired

- **Found by:** an independent tester (a model).
- **Symptom:** A depot that was down 93% of the time kept all its extents dependent on it.
- **Cause:** Each heartbeat started the wait of W/8 again.
- **Fix:** From the third outage in a series on, the earlier downtime less the uptime counts toward the wait.
- **Test:** `TestRepeatedOutagesAddUpUnlessTheDepotIsMostlyOnline`.
- **Cost:** A few outages in close succession can start a repair that proves needless.
