# Python's `put` of `..` published private files

- **Found by:** an independent tester (a model).
- **Symptom:** Another user read a file of a directory with mode 700. `.`, `~` and `LINK/..` did the same, the last also with `rsync`. If the destination of `..` existed, the files did not arrive in it.
- **Cause:** `find_source_root` took the directory name before it expanded the argument, and each `..` was removed lexically. fsspec appends a final `..` to an existing destination.
- **Fix:** The root is the parent of the expanded argument, and roots and sources keep each `..`, which the kernel resolves. A final `..` selects that directory's entries.
- **Test:** `test_upload_keeps_a_private_directory_private_for_each_spelling_of_the_source`, `test_private_working_directory_counts_only_if_it_is_itself_saved`, `test_put_of_the_parent_directory_stays_in_its_destination`.
- **Cost:** `put(".")` in a private directory saves private files, as its absolute path does. `"./"` does not.
