# New names in an emptied output mixed two versions

- **Found by:** a developer (a model).
- **Symptom:** A job wrote `pid815` into a directory from which its watch had removed `pid4711`. The output had both files, and read as whole.
- **Cause:** Every name that was not in use before counted as an addition.
- **Fix:** A later version reuses the fixed names of the earlier one, which was already detected. If all removed names have numbers, a new numbered name with the same extension now counts as a rewrite too. Taking every new file for one had failed the runs that only add files. A version with other fixed names still looks like an addition.
- **Test:** `TestWatch/new_names_in_emptied_output`.
- **Cost:** A job that adds `rank7` to a finished and emptied output of only such files exits 6, as does a sweep that adds `case1/out_2.h5` after `out_1.h5` was removed (`TestKnownUploadBugs`). The watch cannot see whether the job would have deleted the removed files first, so the two look the same.
