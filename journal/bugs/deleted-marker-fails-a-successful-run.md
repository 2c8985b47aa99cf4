# A deleted marker or lock failed a successful run

- **Found by:** an independent tester (a model).
- **Symptom:** A job deleted `plt1/RUNNING` before it wrote its result, a lock before it renamed `plt1.tmp`, or `run1/chk1/` after it wrote `run1/chk2/`. The watch exited 6. The release feb0db8 exited 0.
- **Cause:** Each deleted file counted as the rest of an earlier version.
- **Fix:** In the same local directory, new files are a rewrite only if their names [resemble the deleted ones](new-names-in-emptied-output-mix-two-versions.md). A file that was deleted before a rename into place goes to the trash, if the scans were less than 10 s apart. Rotation covers numbered directories.
- **Test:** `TestWatch/deleted_auxiliary_files_finish_the_run`.
- **Cost:** A job that empties an unfinished output and writes other fixed names into it gets both sets. A deletion followed by an overwrite still exits 6: it looks like a rewrite with fewer files.
