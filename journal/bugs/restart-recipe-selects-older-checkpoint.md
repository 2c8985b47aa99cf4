# The restart recipe selected an older checkpoint

**Found by:** an independent tester (a model).

**Symptom:** Of `chk99000` and `chk100000`, each job of a chain restarted from the first.

**Cause:** The recipe took the last name in byte order.

**Fix:** `sort -V`.

**Test:** `TestCopyRecipesOfTheGuide/restart`.

**Cost:** None.
