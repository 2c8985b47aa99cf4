# The last pass of a watch recreated a renamed directory as private

- **Found by:** a model, by reading the code.
- **Symptom:** After another host's rename, a commit created its parents with mode 700.
- **Cause:** Only the commits before the last pass required their directory.
- **Fix:** All commits of a watch do. If the directory is gone, the pass is repeated.
- **Test:** `TestMarksOfUnsavedParts/last_pass_recreates_no_directory`.
- **Cost:** The file is sent twice.
