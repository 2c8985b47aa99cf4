# An abandoned PUT replaced a later write

- **Found by:** an independent tester (a model).
- **Symptom:** A PUT timed out during a manager outage. It was committed after the outage, on top of a later PUT that had been acknowledged.
- **Cause:** A shared session retried each request under its own context, with the updates of callers that had gone.
- **Fix:** The cancellation of any update interrupts its request. The request is repeated under the same ID, with that update replaced by one that discards the file. A refused update is retried under its caller's context. Keeping the path busy was rejected, since it would order only the writes of one gateway. A request that a manager has already proposed still takes effect.
- **Test:** `TestSharedSessionDoesNotCommitCancelledUpdate` and `TestCancellationDoesNotRepeatOtherCommits`.
- **Cost:** Each cancellation makes the other updates of its request start over. Not measured.
