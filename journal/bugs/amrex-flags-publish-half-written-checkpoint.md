# The guide's flags for AMReX published a half-written checkpoint

**Found by:** an independent tester (a model).

**Symptom:** After a crash, `chk00200` was published with two of five files.

**Cause:** The guide gave `rename`, but AMReX renames only in class `Amr` with `amrex.async_out=0`.

**Fix:** The first row has `marker`. `next` and `rename` have rows with their conditions.

**Test:** `TestFirstRowOfEachCodeIsSafeForStepsThatOverlap` and `TestDocumentedFlagsPublishAndFreeEachLayout`.

**Cost:** None on those conditions.
