# An export through a symlink merged the versions of an output

**Found by:** an independent tester (a model).

**Symptom:** `export /runs/latest` marked no entry as an output, so `import` and `get --exnode` merged the next version into the last.

**Cause:** A listing through a symlink rewrote each entry's `Path`, but not its `OutputPath`.

**Fix:** It rewrites both.

**Test:** `TestExportsKeepOutputsWhole/through_a_symlink`.

**Cost:** None.
