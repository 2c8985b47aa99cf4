# `put` skipped the outputs below a directory named `sn.temp300`

**Found by:** an independent tester (a model).

**Symptom:** They were never published, and `put` exited 0.

**Cause:** The pattern of temporary names was applied to the whole path.

**Fix:** It applies to the last component. Below `NAME.tmp/` or `NAME.temp.17/`, which the job may still rename, only the end of the run completes an output.

**Test:** `TestSignalsCompleteOutputs`.

**Cost:** None.
