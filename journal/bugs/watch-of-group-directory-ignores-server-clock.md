# A watch of a group's directory ignored the file server's clock

**Found by:** an independent tester (a model).

**Symptom:** With a server two minutes ahead, a killed job's truncated output was published. With one behind, a whole output stayed incomplete.

**Cause:** The offset was measured by setting an explicit atime, which only the owner may do, and a failure counted as no offset.

**Fix:** `MeasureClockOffset` then sets both times to the present, which needs only write permission.

**Test:** `TestSources/clock_of_a_file_server`.

**Cost:** The mtime of such a source directory changes when the watch starts. The offset of a directory that the user cannot write stays unknown.
