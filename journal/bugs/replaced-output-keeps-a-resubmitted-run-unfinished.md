# A replaced output kept a resubmitted run unfinished

**Found by:** an independent tester (a model).

**Symptom:** A half-saved output of 8,300 files was replaced, stayed in the run as `plt1.~135~`, and kept it unfinished.

**Cause:** A tree of over 8,192 entries was assumed to hold an only copy.

**Fix:** From command format 4 on, up to 1,048,576 entries are searched. An unfinished output that really holds an only copy still keeps its marks, and the watch exits 6 with its name (`TestKnownUploadBugs`, expected to fail). In the trash the only copy would expire, and without its marks half an output would read as whole.

**Test:** `TestRenameSendsALargeTreeWithoutOnlyCopiesToTheTrash`.

**Cost:** A rename reads up to that many rows, within the limit on the work of a command; not measured.
