# An unchanged part of another host kept a run unfinished

- **Found by:** an independent tester (a model).
- **Symptom:** Two hosts wrote an output again, one with the same bytes. Both watches exited 6, and named a file whose source had been removed.
- **Cause:** That file kept its link revision, so the slower host declared it as stale, after its own host had confirmed it for the last time.
- **Fix:** A file also counts as another host's if both its version and its modification time are later than the start of the watch. The last pass confirms the outputs whose sources the watch has removed.
- **Test:** `TestWatch/unchanged_part_of_other_host_finishes_the_run`.
- **Cost:** None measured.
