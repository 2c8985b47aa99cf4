# A loop of Python's `put` of `Path`s kept only the last file

- **Found by:** an independent tester (a model).
- **Symptom:** `put(path, "/runs/42")` for each of three files left one file `/runs/42`. A repeated `put("d", Path(copy), recursive=True)` saved `copy/d` and left `copy` stale. No release has this.
- **Cause:** [An earlier fix](python-put-of-path-object-flattens-tree.md) treated each `Path` like its `str`.
- **Fix:** As in feb0db8, the `Path` of a file goes into the destination, also for `get` and `copy`, and a `Path` that is the destination of `put` of a `str` is that directory's copy.
- **Test:** `test_path_object_of_a_file_goes_into_the_destination`, `test_repeated_put_of_a_directory_to_a_path_object_updates_it`.
- **Cost:** One more request for `get` or `copy` of a `Path`.
