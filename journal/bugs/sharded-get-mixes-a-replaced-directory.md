# A sharded `get` mixed a directory with its successor

- **Found by:** an independent tester (a model).
- **Symptom:** A directory or an output was replaced between two shards, or while one was slow. Both exited 0, and the copy had files of both versions.
- **Cause:** The last shard only added the present version, and trusted the label of an output that a slower shard had written into afterwards.
- **Fix:** Each start of a shard records the revision that it has listed. Whoever completes the download treats every directory that got its path after the earliest of those as another version, whatever its label says.
- **Test:** `TestShardsNeverMixADirectoryWithItsSuccessor`, and `TestLastShardSeparatesWhatASlowShardHasAddedToALabelledCopy`, which guards the new trust in labels.
- **Cost:** A directory that is created during the download costs the last shard a second pass.
