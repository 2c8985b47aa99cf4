# Repair ignored the last replica on a running depot that was kept offline

- **Found by:** an independent tester (a model).
- **Symptom:** A depot was offline because of one hung file, or a path MTU fault toward the leader. Two other sites failed. `get` still read the files, but repair copied nothing for all of W.
- **Cause:** Those two new reasons to keep a depot offline make all of its replicas unreachable, and only replicas with a read error were sources of last resort.
- **Fix:** A replica is also a source of last resort if its depot is offline while its heartbeats arrive, whatever the reason. The target verifies every block.
- **Test:** `TestLastReplicaIsCopiedFromARunningDepotThatIsKeptOffline`.
- **Cost:** Copies from such a depot may fail repeatedly, with backoff. One more directory lookup for each unreachable replica in a scan. Not measured.
