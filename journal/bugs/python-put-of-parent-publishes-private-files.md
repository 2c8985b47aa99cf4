# Python's `put` of `..` publishes private files (open)

- **Found by:** an independent tester (a model).
- **Symptom:** Another user read a file of a directory with mode 700. `.` and `LINK/..` did the same, once each.
- **Cause:** `find_source_root` takes the directory name before it resolves the path.
- **Fix:** None was tried. It should resolve the path first.
- **Test:** `test_put_of_the_parent_directory_keeps_private_files_private`, which is expected to fail.
- **Cost:** None.
