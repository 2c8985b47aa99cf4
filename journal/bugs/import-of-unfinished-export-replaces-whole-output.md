# The import of an unfinished export replaced a whole output

**Found by:** an independent tester (a model).

**Symptom:** `import` exited 0, and the published output then lacked files.

**Cause:** Marks were ignored in the entries that were staged.

**Fix:** `planOutputs` skips a published output if any of its exported entries is marked, and `import` exits 6.

**Test:** `TestExportsKeepOutputsWhole/unfinished_export`.

**Cost:** None.
