# `doctor` passed beside a lost file

- **Found by:** an independent tester (a model).
- **Symptom:** It printed "files ok" during a large augment.
- **Cause:** The manager stopped counting after 8,192 extents, and `doctor` ignored that the count was partial.
- **Fix:** It waits for a complete count that began after its own start, and reports a problem if `--timeout` ends first.
- **Test:** `TestDiagnosisWaitsForACompleteAndCurrentCount`.
- **Cost:** `doctor` takes as long as the count. Not measured.
