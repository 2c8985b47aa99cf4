# `trash restore` said that the trash had nothing of an overwritten run

- **Found by:** an independent tester (a model).
- **Symptom:** It exited 3, although `trash ls` listed every file.
- **Cause:** A tree's restore skips overwritten items, and the error of the path itself was returned.
- **Fix:** It now fails as a precondition, with the number of overwritten items and how to restore them.
- **Test:** `TestRestoreOfADirectoryNamesItsOverwrittenFiles`.
- **Cost:** They are still restored one by one.
