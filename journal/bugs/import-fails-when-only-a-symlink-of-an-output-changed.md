# `import` failed when only a symlink of an output had changed

**Found by:** an independent tester (a model).

**Symptom:** Every import exited 1, and the old version stayed.

**Cause:** The comparison used only extents, so the output was not staged.

**Fix:** It compares link targets too.

**Test:** `TestExportsKeepOutputsWhole/changed_symlink`.

**Cost:** None.
