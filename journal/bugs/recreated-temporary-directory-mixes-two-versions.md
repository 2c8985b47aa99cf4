# A recreated temporary directory mixed two versions

**Found by:** an independent tester (a model).

**Symptom:** A saved `plt1.tmp/` was created again with fewer files and renamed within the minimum age. `plt1` read as whole with files of both versions.

**Cause:** The remote rename moved files that the local directory no longer had.

**Fix:** Those files are declared before the rename, so that the output stays unfinished.

**Test:** `TestWatch/step_is_rewritten_during_watch`.

**Cost:** One listing for each renamed output; not measured. A saved scratch file that is deleted before the rename leaves the output unfinished too, unless its name is temporary.
