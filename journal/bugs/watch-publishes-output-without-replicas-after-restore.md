# A watch publishes an output without replicas after a restore

- **Found by:** an independent tester (a model).
- **Symptom:** The restored catalog listed a staged output whose replicas had been freed. The watch published it, although it had the source.
- **Cause:** A watch compares outputs without a re-read of their replicas.
- **Fix:** Its first session after a restore re-reads each staged, sealed and published output that it has, and sends what is damaged.
- **Test:** `TestWatchSendsLostOutputsAgainAfterARestore`.
- **Cost:** The watch saves nothing new until that is done. One that is started after the restore finds such damage only before a removal, and at its end.
