# A repeated `trash restore` added an earlier removal

- **Found by:** a model, from reading the code.
- **Symptom:** The restore of a tree that was removed file by file was killed, and repeated. It exited 0, and `get` delivered the tree with a file that its owner had removed long before.
- **Cause:** A removal is what was removed after the newest item was saved. Once that item was back, the rest looked older, and so did the start of the removal.
- **Fix:** The newest item returns last, and stays in the trash if a quota or a lack of space has refused another.
- **Test:** `TestRepeatedRestoreSelectsNoEarlierRemoval`. The trial on real processes passes too.
- **Cost:** One more round trip for each such restore.
- **Limit:** a repetition after the last item is back looks like a request for the earlier removal.
- **Closed in format 5:** see [restore records](../restore-records.md).
