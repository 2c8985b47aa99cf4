# Python's `put` with `maxdepth` saved a directory as its only file

- **Found by:** an independent tester (a model).
- **Symptom:** `put(Path(step), "/collected", recursive=True, maxdepth=1)` for three directories with one file each left one file `/collected`. `get` and `copy` did the same. If all files were in one subdirectory, its name was dropped.
- **Cause:** With `maxdepth`, fsspec's rule for a `str` drops the directories, and then replaces the common prefix of the files by the destination. [An earlier fix](python-put-of-path-object-flattens-tree.md) extended that rule to a `Path`.
- **Fix:** Unless the source is a pattern, the destinations are computed with the directories, as without `maxdepth`.
- **Test:** `test_maxdepth_keeps_the_directory_of_a_single_file`, `test_maxdepth_keeps_a_single_subdirectory`.
- **Cost:** For a `str` of such a directory, the destinations now differ from fsspec's: they keep the directories that it drops.
