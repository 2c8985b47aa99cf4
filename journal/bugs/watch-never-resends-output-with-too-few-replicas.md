# A watch never sent an output with too few replicas again

**Found by:** an independent tester (a model).

**Symptom:** After the loss of a depot, the watch hashed a published output 180 times in 30 s, and neither sent nor deleted it.

**Cause:** The remove stage handed the output back at once, and the compare stage ignored replicas.

**Fix:** The files of such an output are compared with their replicas, and sent again at their published paths, after 2 s.

**Test:** `TestEndOfAWatchHidesNothing/too_few_replicas`.

**Cost:** None.
