# A follower replaced LOCAL by a symlink

- **Found by:** an independent tester (a model).
- **Symptom:** `get /m/f M --follow` made M a symlink when `/m/f` became one, and a later download to M followed it.
- **Cause:** The root was delivered like any entry. `get --exnode` did the same for an export of a symlink.
- **Fix:** The follower keeps its copy and exits 6. An exported symlink goes only into a directory.
- **Test:** `TestFollowerNeverMakesItsRootASymlink`, `TestExportedSymlinkNeverBecomesLocalPath`.
- **Cost:** Such a follower must be started again, to get the target.
