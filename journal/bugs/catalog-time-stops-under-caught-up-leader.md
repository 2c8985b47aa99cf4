# Catalog time stopped under a leader that had just caught up

- **Found by:** an independent tester (a model).
- **Symptom:** After a manager with an empty disk caught up and became the leader within a second, tokens, retentions and dead uploads no longer expired.
- **Cause:** The clock read its base before it slept, and then only added elapsed time. Ticks below the catalog's time succeed without effect.
- **Fix:** Each tick is at least the time of the local view.
- **Test:** `TestClockContinuesFromATimeThatArrivesAfterItHasStarted`.
- **Cost:** None.
