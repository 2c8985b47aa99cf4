# A site's drain never ended if a depot joined it

- **Found by:** an independent tester (a model).
- **Symptom:** A depot joined a draining site and took replicas, and the task stayed open.
- **Cause:** The task selected its depots each time, but only those that existed at its start were draining.
- **Fix:** A registration extends each open drain to the depots that it now selects. That covers a retiring node with a new disk too.
- **Test:** `TestDepotThatJoinsADrainingSiteIsDrainedToo`.
- **Cost:** While any depot is draining, a registration reads the open tasks.
