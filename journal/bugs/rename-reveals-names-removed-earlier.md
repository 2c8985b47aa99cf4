# A rename revealed names that were removed earlier

- **Found by:** an independent tester (a model). It was a regression of the fix that follows several renames in one poll.
- **Symptom:** A subscriber was told a name from a directory that they could not list, after a watch had renamed that directory onto one of their group.
- **Cause:** The feed assumed that a move only restricts access, but a rename takes the group of the entry that it replaces.
- **Fix:** The change log marks such a rename, and the feed does not carry permissions back across it.
- **Test:** `TestRenameThatGivesAGroupRevealsNoEarlierName`.
- **Cost:** An earlier removal in that directory is reported for the directory as a whole.
