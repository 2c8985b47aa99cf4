# A watch without `--output` closed a run with a partial directory

**Found by:** an independent tester (a model).

**Symptom:** A watch was killed after 2 of the 40 files of `plt1`, and the next job succeeded on an empty disk. It and `get` exited 0. So they did if the job deleted a partly saved directory.

**Cause:** A watch declared no names before its last pass, and the close of a run dropped an attempt's missing names.

**Fix:** A watch declares its unsaved files outside outputs (`watchnames.go`), and the close only closes marks. A directory with missing names stays unfinished, and the watch exits 6 and names `uploads abort`. A directory that a later job rewrites with fewer files still merges with the earlier one, as any that is no output does. See [signals and sources](../signals-and-sources.md).

**Test:** `TestEndOfAWatchHidesNothing/killed_watch`, `deleted_directory` and `deleted_file`.

**Cost:** One missing name in the catalog for each such file until it is saved, and its path in the watch's memory. A chain of jobs that has lost such a file now ends with exit 6.
