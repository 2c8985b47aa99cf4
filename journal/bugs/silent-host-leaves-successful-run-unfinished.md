# A host that had been silent left a successful run unfinished

- **Found by:** an independent tester (a model).
- **Symptom:** One watch ended while another was suspended. That continued and succeeded, but `get` exited 6 for good.
- **Cause:** The first left its own root open, which a watch with other patterns cannot close, and which looked like a failure.
- **Fix:** It completes with a shared root, and names the stopped upload. Only that one's marks keep the run unfinished.
- **Test:** `TestWatch/silent_host_finishes_the_run`.
- **Cost:** None.
