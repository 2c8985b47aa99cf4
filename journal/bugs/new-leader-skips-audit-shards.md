# A new leader skipped the audit shards that a depot was behind on

- **Found by:** a model, by reading.
- **Symptom:** Shards that an outage or a slow disk had delayed waited for the next cycle if the leader changed meanwhile.
- **Cause:** Only the leader's memory had the cursor, and followers assumed that it was never behind.
- **Fix:** The leader stores the cursor of each depot that is behind in the catalog, and a new leader starts there. Until that is committed, a follower
  does not advance its own cursor while the depot is offline.
- **Test:** `TestNewLeaderKeepsTheBacklogOfASlowDisk` and `TestFollowerKeepsTheShardsOfADepotOutage`. On real processes, after a depot's outage of four periods and a restart of
  all managers, the audit read 1,415 replicas in 8 s instead of 895 (one run each).
- **Cost:** A command and a table in format 4. At most one command a second, and none while no depot is behind. A new leader may repeat some shards.
- **Rejected:** A new leader could have each depot re-read what it has not verified for a cycle. A depot forgets those times when it restarts, so that could re-read the whole pool at once.
