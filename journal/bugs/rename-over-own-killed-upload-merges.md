# A rename merged with what the same host's killed upload had left

- **Found by:** an independent tester (a model).
- **Symptom:** After a killed `put`, `plt1/{Header,stale}` and its successor read as one whole output. After a killed watch, the run never finished.
- **Cause:** The resumed upload took its own old mark for another host at work, and any missing name for a declaration of the stale files.
- **Fix:** Its own mark counts only with a sign that another host's rename has moved it: another upload's mark, a new link revision, or a file that is still in this source. Only a missing siblings name, as a watch declares, spares the declaration.
- **Test:** `TestWatch/rename_over_killed_put_replaces`, `rename_over_running_put_stays_unfinished` and `rename_over_half_output_of_own_upload`, which now has a common and a stale name in one output. `rename_replaces_held_output_of_killed_job` replaces a test that demanded the merge.
- **Cost:** One `stat` for each file of the replaced directory; not measured.
