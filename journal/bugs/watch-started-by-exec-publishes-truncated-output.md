# A watch that was started by `exec` published a truncated output

**Found by:** an independent tester (a model).

**Symptom:** After `job; exec depotfs put --watch` in one shell, what the killed job had left counted as written in this attempt.

**Cause:** The attempt began at the fork of the process, however old.

**Fix:** The fork counts only if it was at most 1 s before the program began, or 60 s if the process has never waited for a child, as after a slow load.

**Test:** `TestStartTimeIsNotTheForkOfAnOldShell`.

**Cost:** None.
