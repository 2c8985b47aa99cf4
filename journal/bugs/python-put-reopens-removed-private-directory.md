# Python's `put` reopened a removed private directory

- **Found by:** an independent tester (a model).
- **Symptom:** A directory that was closed with `chmod 700`, removed and put again got its source's mode 750, so the group read its files. No release has this.
- **Cause:** The agent set an absolute mode, which replaced the one that the catalog had taken from the tombstone.
- **Fix:** It only removes bits.
- **Test:** `test_put_recreates_a_removed_directory_no_more_open_than_it_was`.
- **Cost:** None.
