# A new leader skipped the audit shards of a depot's outage (partly open)

- **Found by:** a model, by reading.
- **Symptom:** Shards that fell due while a depot was offline waited for the next cycle if the leader changed meanwhile.
- **Cause:** Followers assumed that the leader was never behind.
- **Fix:** A follower does not advance its cursor while the depot is offline.
- **Test:** `TestFollowerKeepsTheShardsOfADepotOutage`.
- **Cost:** None.
- **Open:** a backlog on an online depot, or one that precedes a restart of all managers, still waits for the next cycle. That needs a stored cursor.
