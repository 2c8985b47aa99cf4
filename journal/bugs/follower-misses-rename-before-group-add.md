# A follower missed a rename that preceded a `group add`

- **Found by:** an independent tester (a model).
- **Symptom:** A reader that was one poll behind kept both the old and the new name.
- **Cause:** Every change of a group hid the names of all earlier renames from every reader.
- **Fix:** It hides them only from the users that it names.
- **Test:** `TestReaderFollowsARenameUnlessItsOwnAccessHasChangedSince`.
- **Cost:** Those users, and other users after a `chmod` of a directory above, still get the new name as a new entry, because the log has no past permissions.
