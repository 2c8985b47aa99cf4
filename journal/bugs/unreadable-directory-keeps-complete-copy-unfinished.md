# An unreadable directory kept a complete copy unfinished

- **Found by:** an independent tester (a model).
- **Symptom:** A `put` could not list a directory. The tree was copied again to the same path, and a second `put` saved all of it, but `get` exited 6.
- **Cause:** The missing name for the unread entries has the directory's inode number.
- **Fix:** An upload of the same host, paths and patterns also confirms it, if it finds an entry in that directory. An empty one does not count, because `cp` leaves that for an unreadable directory.
- **Test:** `TestMarksOfUnsavedParts/copy_finishes_unlisted_directory`.
- **Cost:** One more confirmed name for each marked directory. A copy at another path cannot be told from another source, and needs `uploads abort`.
