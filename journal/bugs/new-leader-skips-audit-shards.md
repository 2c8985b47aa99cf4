# A new leader skipped the audit shards of a depot's outage (partly open)

- **Found by:** a model, by reading.
- **Symptom:** Shards that fell due while a depot was offline waited for the next cycle if the leader changed meanwhile.
- **Cause:** Followers assumed that the leader was never behind.
- **Fix:** A follower does not advance its cursor while the depot is offline, and afterwards catches up more slowly than the leader does.
- **Test:** `TestFollowerKeepsTheShardsOfADepotOutage`, `TestFollowerKeepsTheShardsOfAnOutageWhileTheLeaderMayBeReadingThem`.
- **Cost:** A new leader may repeat some shards.
- **Open:** a backlog that a slow disk causes, or one that precedes the start of the new leader's process, still waits for the next cycle. That needs a stored cursor.
  `TestNewLeaderKeepsTheBacklogOfASlowDisk` shows both, and is expected to fail.
- **Rejected:** A new leader could have each depot re-read what it has not verified for a cycle. A depot forgets those times when it restarts, so that could re-read the whole pool at once.
