# A slow shard exited 0 with an incomplete transfer

- **Found by:** an independent tester (a model).
- **Symptom:** The last shard ended more than six repair windows after another. Both exited 0, but `get` exited 3 or 6.
- **Cause:** The upload of the finished shard had expired, so the last one awaited it as if it had not begun.
- **Fix:** A saved share does not expire while another shard runs. Otherwise its expiry leaves a tombstone for the owner and destination. Shards there then await none that has no upload, as in an update, so the last running one sends what is missing.
- **Test:** `TestSavedShareOutlastsASlowShard` and `TestShardAwaitsNoneWhoseSavedShareHasExpired`.
- **Cost:** The tombstone stays until 2 million others evict it, so later transfers to that path count as updates too. A shard that ran while the source was empty is still awaited.
