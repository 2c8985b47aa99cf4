# Sources were deleted through a symlink argument

**Found by** an independent tester (a model).

**Symptom.** With `run/best -> chk00010`, `put run/* --remove-source` saved `chk00010` as empty. A link out of the run had its target's files deleted.

**Cause.** Only a link to a regular file was protected, and a file was removed as soon as one of its names was saved.

**Fix.** Nothing is removed below a link among several arguments. If one argument contains another, nothing is removed before the end of the last pass. A link to a directory that is the sole argument still stands for it, as a scratch directory often is one.

**Test.** `TestRemovalRestsOnSavedContent`, `TestOverlapIsFoundThroughLinksAndNesting`.

**Cost.** Overlapping arguments free no space before the end.
