# Another source finished a directory that could not be listed

- **Found by:** a model, by reading the code.
- **Symptom:** After a `put` failed to read a directory, a `put` of another source to the same path cleared the mark, and `get` exited 0.
- **Cause:** Every walk confirms the missing name `./`.
- **Fix:** The upload also declares a name that has the local directory's inode number, which only a walk of that directory confirms.
- **Test:** `TestMarksOfUnsavedParts/unlisted_directory_needs_its_source`.
- **Cost:** A `put` of a copy at [another path](unreadable-directory-keeps-complete-copy-unfinished.md) leaves the mark. Equal inode numbers on two disks still clear it.
