# Python's `put` of a `Path` flattened the tree

- **Found by:** an independent tester (a model).
- **Symptom:** `put(Path("run"), ..., recursive=True)` succeeded, and saved one of three files named `Header`. So did `get` and `copy`, and all three with a list. `copy` of two tuples paired the sorted sources with the unsorted destinations.
- **Cause:** fsspec takes a source that is not a `str` for a list, and copies all that a list selects into one directory. It pairs only two values of type `list`.
- **Fix:** Each argument becomes a `str` or a `list` first, with [two exceptions](python-put-of-path-objects-overwrites-files.md). A list with one destination is refused if two of its files have one name.
- **Test:** `test_path_arguments.py`.
- **Cost:** The `Path` of a directory now keeps its name in an existing destination, as a `str` does. Merging it there would overwrite the files of a loop over several.
- **Still open:** `get` of fsspec's caching file systems never calls the `get` of this package, and still flattens. `test_get_through_a_cache_keeps_the_tree_of_a_path_object` is expected to fail.
