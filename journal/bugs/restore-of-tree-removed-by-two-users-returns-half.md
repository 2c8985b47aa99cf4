# A tree that two users removed was half restored

- **Found by:** an independent tester (a model).
- **Symptom:** `trash restore` exited 0 with 5 of 10 files.
- **Cause:** Only omitted items of the visible items' removers counted.
- **Fix:** Those of any remover count.
- **Test:** `TestRemovalIsIncompleteWithoutTheItemsOfAnotherUser`.
- **Cost:** None known.
- **Script:** it required a plain `get` to exit 0 after the failed restore, which now leaves the tree unfinished. It passes with `--partial` in that case.
