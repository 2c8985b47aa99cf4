# Each Python thread kept a descriptor

- **Found by:** an independent tester (a model).
- **Symptom:** A pool of 100 threads left 146 descriptors open.
- **Cause:** fsspec keeps each thread's instance for good, and each had its own idle connection to the agent.
- **Fix:** Instances share one for each agent.
- **Test:** `test_instances_share_one_idle_connection`.
- **Cost:** None.
