# A file that could not be deleted kept its space until a restart

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** After one failed `unlink`, a freed allocation's file stayed on the disk.
- **Cause:** `deleteGarbage` dropped the path whatever the result.
- **Fix:** It keeps the path for the next pass. The deletions at startup are not repeated, because their file numbers are used again.
- **Test:** `TestFailedUnlinkIsRetried`.
- **Cost:** None.
