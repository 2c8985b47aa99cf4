# A restore put a retired depot back into use

- **Found by:** an independent tester (a model).
- **Symptom:** It took new replicas after `depot retire` had exited 0.
- **Cause:** Only the catalog recorded the retirement.
- **Fix:** The node directory records it too, and the depot repeats it when it hears of a new epoch.
- **Test:** `TestJoinCanBeRepeatedAndRetirementOutlastsARestore`.
- **Cost:** An empty file. The depot can take replicas until its request commits, and those are then moved off again.
