# Python's `put` of a `Path` flattens the tree (open)

- **Found by:** an independent tester (a model).
- **Symptom:** `put(Path("run"), ..., recursive=True)` succeeded, and saved one of three files named `Header`. feb0db8 does the same.
- **Cause:** fsspec takes a source that is not a `str` for a list.
- **Fix:** None was tried. `_put` should apply `stringify_path`; `get` and `copy` were not checked.
- **Test:** `test_put_of_a_path_object_keeps_the_tree`, which is expected to fail.
- **Cost:** None.
