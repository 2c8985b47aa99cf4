# A put recreated a removed subdirectory with only its changed files

**Found by:** an independent tester (a model).

**Symptom:** `rm -r` of a subdirectory while a repeated `put` waited for quota. `put` and `get` then exited 0 with 5 of 25 files.

**Cause:** Between the comparison and the declarations the directory has no mark, so its removal ended no upload.

**Fix:** Once the declarations are applied, and before any file is sent, `put` and `import` check that each compared directory with work still has its link revision. Otherwise they exit 6, and the declared names keep it unfinished. A watch starts a new session instead.

**Test:** `TestWatch/directory_is_removed_after_its_comparison`.

**Cost:** An upload into existing subdirectories waits for its declarations and one more lookup before it sends; not measured. A new tree does not wait.
