# Python's `copy` publishes the names in a directory that is private through its parent or group

- **Found by:** an independent tester (a model).
- **Symptom:** Another user can list the recursive copy of a directory with mode 755 below one with mode 700. So can the members of the new group, if a directory with mode 750 is copied into another group's directory. The files stay unreadable.
- **Cause:** The agent's `copyFile` asks `GetCopyMode` only for a file. For a directory, [the earlier fix](python-copy-publishes-private-names.md) uses its own mode.
- **Fix:** Open. No fix was tried. One needs to pass the result of `GetCopyMode` to `createDirectory`, and to be tried with two users on nested directories and on a copy within one group, which must stay readable.
- **Test:** `test_copy_of_a_directory_out_of_a_private_one_is_private` is expected to fail. The variant with groups has no test.
- **Cost:** None yet. That fix would add a request for each ancestor of each directory.
