# The mark of a half-written file ignored `trash restore` and `uploads abort`

- **Found by:** an independent tester (a model).
- **Symptom:** After `rm` and `trash restore`, `get` exited 0 with half a file. `uploads abort FILE` left the mark.
- **Cause:** The mark is a missing name of the parent. A removal deleted it, and an abort cleared only the marks of directories.
- **Fix:** The trash record keeps the marks, and a restore puts them on the new parent, also for a file from a removed directory. An abort of a file deletes its name from the marks.
- **Test:** `TestHalfWrittenFileHasItsMarkUntilItIsAborted`, `TestMarksOfUnsavedParts/restored_file_has_its_mark`.
- **Cost:** New: `TrashRecord.file_marks`. [An overwrite](overwrite-clears-the-mark-of-a-half-written-file.md) lost the mark too.
