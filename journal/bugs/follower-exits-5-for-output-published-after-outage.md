# A follower exited 5 for an output that was published after an outage

- **Found by:** an independent tester (a model).
- **Symptom:** Its early fetch had timed out while the depots were down. They returned, the output was published, and the follower failed it without a request.
- **Cause:** A follower is one operation, and an operation skips the depots that have timed out during it.
- **Fix:** Each file of a follower ignores the timeouts before its own start.
- **Test:** `TestFollowerDeliversAnOutputThatItFailedToPrefetchInAnOutage`.
- **Cost:** While all replicas of many files are unreachable, each batch of them tries those depots again.
