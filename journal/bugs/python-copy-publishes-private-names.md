# Python's `copy` published the names in a private directory

- **Found by:** an independent tester (a model).
- **Symptom:** The copy of a directory with mode 700 had mode 755. Its files were private.
- **Cause:** The agent ignored the mode of a directory that it copied.
- **Fix:** A new copy lacks the read and search bits that its source lacks.
- **Test:** `test_copy_gives_a_new_directory_the_permissions_of_its_source`.
- **Cost:** One more command for each directory that lacks one of them.
- **Still open:** With a pattern such as `*/data`, `put` and `copy` create the parents implicitly, with mode 1777, so others can list them and save there. No fix was tried. `test_pattern_keeps_a_private_directory_private` is expected to fail.
