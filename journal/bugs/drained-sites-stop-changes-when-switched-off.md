# Switching off drained sites stopped all changes

- **Found by:** an independent tester (a model), as a regression of the [depot quorum](../depot-quorum.md).
- **Symptom:** Three of six sites were drained and then went silent. Every change exited 7.
- **Cause:** Drained depots counted until they were forgotten, which needs the quorum.
- **Fix:** The leader marks a draining depot without replicas as absent while it still answers.
- **Test:** `TestDrainedSitesDoNotCountTowardTheQuorum`.
- **Cost:** One more change of the set for each drain. The mark takes up to 2 s, and waits while a counted depot that is not draining is offline.
