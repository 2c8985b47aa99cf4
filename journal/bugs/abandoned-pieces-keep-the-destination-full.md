# Abandoned pieces kept the destination full

- **Found by:** an independent tester (a model).
- **Symptom:** After three of four shards, a plain `get`, another N or a new version failed for lack of space on every attempt.
- **Cause:** Pieces were neither reused nor removed before the file was whole.
- **Fix:** A plain download takes over pieces of its content. Every download first removes the other pieces of its file, unless a shard holds a lock on them.
- **Test:** `TestAbandonedPiecesAreReusedOrRemovedBeforeADownload`.
- **Cost:** Another N downloads the pieces again. A plain `get` still leaves the staging directory of a killed follower.
