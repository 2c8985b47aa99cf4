# A watch recreated a removed directory of file outputs as empty

**Found by:** an independent tester (a model).

**Symptom:** The owner removed a directory whose sources were gone. The last pass saved the empty local one, and a subscriber moved its good copy away.

**Cause:** That pass saves every directory that the cluster lacks.

**Fix:** It omits one that is empty because this watch has removed its files.

**Test:** `TestEndOfAWatchHidesNothing/emptied_directory`.

**Cost:** None.
