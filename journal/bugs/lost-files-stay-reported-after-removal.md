# Saving lost files again, or removing them, did not clear `status --check`

- **Found by:** an independent tester (a model).
- **Symptom:** `status --check` exited 5 and `doctor` 1 for 6 W, so a new loss changed neither.
- **Cause:** Both remedies move the lost content to the trash, which the survey of damage counted.
- **Fix:** An extent in the trash is not counted if all its replicas are absent or corrupt. It is counted while a depot that may hold it is offline, and again after `trash restore`.
- **Test:** `TestRemovalEndsTheReportOfLostFiles`.
- **Cost:** `status` no longer names trash that is lost for good.
