# `mv` refused to merge a run with a staged output

- **Found by:** an independent tester (a model).
- **Symptom:** After a killed watch, `mv /run /archive` exited 2, and named a hidden staging directory as reserved.
- **Cause:** A merge treated a staging directory like any child, and no command may create that name.
- **Fix:** The staged outputs move into a staging directory of the same name at the destination. Each is restricted by itself if it leaves a private directory. Two staged outputs of one name never merge: the error names `uploads abort`.
- **Test:** `TestMergeMovesStagedOutputs` and `TestMergeNeverMixesStagedOutputs`.
- **Cost:** One relink for each staged output.
