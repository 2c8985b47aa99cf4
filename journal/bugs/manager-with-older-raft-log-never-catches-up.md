# A manager with an older Raft log never caught up

- **Found by:** an independent tester (a model).
- **Symptom:** Beside a newer catalog, a log that ended in a deposed leader's entries left its manager `recovering` for good.
- **Cause:** A start takes the entry at the applied index for committed, so Raft never replaced it.
- **Fix:** If the leader's term for that index differs, the manager empties its log, restarts its components, and receives a snapshot. Doing so at every start whose commit index is behind would drop acknowledged entries after a power cut.
- **Test:** `TestOlderLogWithUncommittedEntriesBesideANewerStateIsDiscarded`.
- **Cost:** One snapshot, in that case only.
