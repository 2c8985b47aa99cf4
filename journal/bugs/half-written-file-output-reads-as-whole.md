# A half-written file output read as whole

**Found by:** an independent tester (a model).

**Symptom:** After a failed job, or while a writer on another host paused, `get` of a numbered file exited 0 with half of it.

**Cause:** Only directories had marks.

**Fix:** A watch declares `./NAME/` for an unfinished file output if its run has failed or its file system is shared. A listing of that file carries the mark, so `get` and `export` exit 6. The first attempt also marked zarr chunks, which left a continued store unfinished; names of only digits and dots are now exempt. Lookups and change feeds carry it too: a subscription waits, and `cat` exits 6 once the upload has stopped. [The other readers](half-written-file-reads-as-whole-in-place.md) refuse such a file.

**Test:** `TestWatch/file_output_of_failed_run_is_unfinished`. The paused writer needs a FUSE mount, and has no test here.

**Cost:** A failed job's newest file of each series keeps the run unfinished until a later `put` finds it, or `uploads abort`. A watch tracks file outputs also without `--remove-source`; its memory was not measured.
