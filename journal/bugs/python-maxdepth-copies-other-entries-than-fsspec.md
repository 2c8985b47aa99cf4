# Python's maxdepth selected other entries than fsspec's

- **Found by:** an independent tester (a model).
- **Symptom:** A pattern copied a file that was too deep, or an empty directory.
- **Cause:** A matching file extended the depth of its directory, and directories at depth 0 were kept.
- **Fix:** Neither happens.
- **Test:** `test_maxdepth_of_a_pattern_selects_as_in_fsspec`. fsspec's whole abstract suite was not run.
- **Cost:** None.
