# A moved output that `--remove-source` had emptied was saved as empty

- **Found by:** an independent tester (a model).
- **Symptom:** After `mv plt* plots/`, the older outputs were empty and whole in `plots`, and their files stayed at the old paths.
- **Cause:** A scan infers a rename from the files of a directory.
- **Fix:** Before its last pass, a watch looks for the inode number and creation time of each emptied output that has left its path, and repeats the move.
- **Test:** `TestWatch/move_of_emptied_output_is_repeated`.
- **Cost:** One more walk in that case. Without creation times, or after a restart of the watch, the move is still missed.
