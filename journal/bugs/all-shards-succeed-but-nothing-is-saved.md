# All shards of a job succeeded, but nothing was saved

- **Found by:** an independent tester (a model).
- **Symptom:** A second job's shard 0 started after the first job's had exited 0, and was killed. The first job's shard 1 awaited it, and exited 0.
- **Cause:** A shard resumes any upload of its index, so that any host can repeat it.
- **Fix:** A shard sends a digest of its local paths. One that would await a saved share of its own source, which another source has taken over, exits 6.
- **Test:** `TestShardFailsIfAnotherSourceHasTakenOverASavedShare`.
- **Cost:** Two fields in a shard's upload. Two jobs with the same local paths still look like a repeat of one.
