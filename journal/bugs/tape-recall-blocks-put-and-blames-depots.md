# A recall from tape failed `put`, which blamed the depots

**Found by:** an independent tester (a model).

**Symptom:** One small file took 45 s to read, with `--timeout 20s`. `put` saved 2 of 40 other files, and exited 4.

**Cause:** Time in a read of the source counted as time in which the depots took no byte, so the whole batch timed out.

**Fix:** A batch is not idle while one of its transfers is in such a read.

**Test:** `TestRecallOfASourceIsNoStallOfTheDepots`.

**Cost:** The other files of that batch wait for the recall too. Reading each small file before it joins a batch would avoid that, at the cost of a second open of every one.
