# A recursive `get` in Python ignored the caller's umask

- **Found by:** an independent tester (a model).
- **Symptom:** With umask 077, the new parents of the destination got mode 755 if another process had started the agent.
- **Cause:** The agent created them, with its own umask.
- **Fix:** Python creates them before it sends the job.
- **Test:** `test_new_parents_of_a_downloaded_tree_obey_the_umask`.
- **Cost:** None.
