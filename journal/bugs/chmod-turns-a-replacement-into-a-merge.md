# A chmod turned a replacement into a merge

**Found by:** an independent tester (a model).

**Symptom:** After `chmod -R` during a watch, a renamed output was merged with an earlier job's.

**Cause:** Any new version of the tree counted as another host's part.

**Fix:** Only a file with a newer link revision counts. Older files that survive a merge are declared, and keep the output unfinished.

**Test:** `TestWatch/chmod_leaves_rename_a_replacement`.

**Cost:** A full listing of the replaced directory; not measured.
