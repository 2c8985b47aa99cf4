# The guide's flags for openPMD deleted open iterations

**Found by:** an independent tester (a model).

**Symptom:** With a writer on another host that flushes but does not close its iterations, two of four were unreadable, with no source left. All commands exited 0.

**Cause:** The guide gave `next`, although openPMD-api writes the metadata of an iteration only when that is closed.

**Fix:** The guide's first row for each code is safe however the code is run, which for openPMD is `marker`. `next` has a row of its own, with its condition. See [signals and sources](../signals-and-sources.md).

**Test:** `TestFirstRowOfEachCodeIsSafeForStepsThatOverlap`, which reads the flags from the guide.

**Cost:** Without markers, the first row frees scratch only when the job succeeds.
