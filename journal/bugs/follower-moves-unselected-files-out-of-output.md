# A follower moved unselected files out of an output

- **Found by:** an independent tester (a model).
- **Symptom:** `get --follow` with a second `--include` moved the files of the first to `NAME.~VERSION~`.
- **Cause:** It replaced the whole copy by the selected part, and never read the copy's label.
- **Fix:** If the former copy has the label of this version, its other entries move back after the rename. One with another label is never taken for the same version.
- **Test:** `TestCopyOfTheSameVersionKeepsItsOtherEntries`.
- **Cost:** After a kill between those steps, the next download moves them back.
