# Depots of a former cluster stopped a new one

- **Found by:** an independent tester (a model).
- **Symptom:** Two lenders of a once-restored cluster joined a new one with the same `--dir`. Every command then exited 7.
- **Cause:** The join kept `epoch.json` and `promise.json`, and the managers believe a later epoch that two sites report.
- **Fix:** A join deletes what the directory has learned from any cluster. The first heartbeat replaces it.
- **Test:** `TestJoinForgetsTheEpochOfAFormerCluster`.
- **Cost:** A depot that joins its own cluster again has forgotten its promise, as a new depot would. A cluster that such depots have already stopped resumes once they are stopped, or have joined again.
