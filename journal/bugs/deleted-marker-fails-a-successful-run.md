# A deleted marker or lock failed a successful run

- **Found by:** an independent tester (a model).
- **Symptom:** A job deleted `plt1/RUNNING` before it wrote its result, a lock before it renamed `plt1.tmp`, or `run1/chk1/` after it wrote `run1/chk2/`. The watch exited 6. The release feb0db8 exited 0.
- **Cause:** Each deleted file counted as the rest of an earlier version.
- **Fix:** A deleted file with the name of a marker or lock is accounted for. Rotation covers numbered directories.
- **Failed attempt:** Taking any deleted fixed name for a marker [mixed two versions](retry-in-cleared-output-is-whole-with-stale-files.md).
- **Test:** `TestWatch/deleted_auxiliary_files_finish_the_run`.
- **Cost:** The deletion of another file, followed by an overwrite, still exits 6: it looks like a rewrite with fewer files. See `TestKnownUploadBugs`.
