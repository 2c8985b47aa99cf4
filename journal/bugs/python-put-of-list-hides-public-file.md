# Python's `put` of a list with `..` saved a public file as private

- **Found by:** an independent tester (a model).
- **Symptom:** Below a home with mode 700, `put(["notes", "../data/plot"], ...)` gave `plot` mode 600. No release has this.
- **Cause:** `work/..` counted as a directory below `work`, the root of the other element.
- **Fix:** The search for a file's roots ends at a `..` in or above its nearest root.
- **Test:** `test_root_of_a_list_element_does_not_apply_to_its_parent`.
- **Cost:** None.
