# An unreadable directory keeps a complete copy unfinished (open)

- **Found by:** an independent tester (a model).
- **Symptom:** A `put` cannot list a directory. The tree is copied again to the same path, and a second `put` saves all of it, but `get` exits 6 until `uploads abort`. The release feb0db8 exited 0.
- **Cause:** The missing name for the unread entries has the directory's inode number.
- **Fix:** None attempted. Accepting any directory at the same host and path would also accept the empty one that `cp` leaves for an unreadable directory.
- **Test:** `TestMarksOfUnsavedParts/copy_finishes_unlisted_directory`, expected to fail.
