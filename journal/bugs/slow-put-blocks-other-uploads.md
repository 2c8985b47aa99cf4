# One user's slow `put` failed other users' uploads

- **Found by:** an independent tester (a model).
- **Symptom:** Beside a `put --bwlimit 500KB` of 20 GiB in an idle cluster, another user's `put` of 3 MiB sent nothing for 60 s, and exited 4.
- **Cause:** Fills that wait for a slow writer count as a depot's queue, and that writer's rate as its link's. Every site refused the offers, and the refusals counted toward the timeout.
- **Fix:** A refused batch joins queues of any length once its upload has moved no byte for 8 s, or the batch none for half of the timeout.
- **Test:** `TestQueuesOfASlowWriterDoNotFailAnotherUpload`. In the tester's script the `put` takes 9 s.
- **Cost:** Under real overload, an upload that has waited for 8 s adds its open batches to the queues. Not measured.
- **Rejected:** telling a slow source from a full link at the depot. Both look like a low rate with a queue.
