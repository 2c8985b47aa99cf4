# A blocked log stopped renewal

- **Found by:** an independent tester (a model).
- **Symptom:** A manager's stderr was a full pipe. Once the other managers had stopped, it renewed nothing, and the replicas expired.
- **Cause:** Logging was synchronous, also under locks that renewal needs.
- **Fix:** Managers and depots log through a bounded queue. A write still waits up to 250 ms for its line, so an exit or restart needs no flush.
- **Test:** `TestBlockedDestinationDelaysOneWriteAndLosesOnlyTheExcess`.
- **Cost:** Lines beyond 1 MiB are dropped while the log blocks, and queued ones are lost at an exit.
