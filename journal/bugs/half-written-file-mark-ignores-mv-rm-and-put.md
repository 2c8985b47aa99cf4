# The mark of a half-written file did not follow the file

- **Found by:** an independent tester (a model).
- **Symptom:** After `mv`, or with `--follow`, `get` exited 0. After `rm`, or a `put` of the whole file, the run stayed unfinished.
- **Cause:** The mark is a missing name of the parent, which only declarations changed and only listings reported.
- **Fix:** A move takes the name along. A removal, a move onto the file and an upload of that file alone delete it. `ListMarksAt` includes it.
- **Test:** `TestMarksOfUnsavedParts/mark_follows_its_file`.
- **Cost:** Lookups in each mark of the parent for each moved or removed file; not measured.
