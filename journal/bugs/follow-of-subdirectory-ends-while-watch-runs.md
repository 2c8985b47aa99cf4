# A follower of a subdirectory ended during a watch

- **Found by:** an independent tester (a model).
- **Symptom:** Exit 0 with 1 of 4 files.
- **Cause:** An upload above REMOTE counted only once it had marked REMOTE.
- **Fix:** A running watch above REMOTE counts, unless REMOTE is in one of its outputs. The client names the outermost root for which that holds, so managers need no rule for outputs.
- **Test:** `testFollowerBelowAWatchWaitsForIt`.
- **Cost:** Such a follower runs until the watch ends. The new field `PollChangesRequest.outermost_watch_root`.
