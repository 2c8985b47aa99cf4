# A rewritten output mixed two jobs

**Found by:** an independent tester (a model).

**Symptom:** A second job wrote `plt5/` with fewer or other files, in place or by a rename that the watch missed. `get` exited 0 with files of both.

**Cause:** Nothing compared the remote output with the names of its new source.

**Fix:** Before a watch writes into a finished output, overwrites a file, or adds to an output that has lost all its saved files, it declares `./NAME` for each remote file that is neither local nor newer than the watch. Nothing moves. Only an upload whose source has the file confirms that name. An earlier attempt inferred versions and moved files to backups; cd9add3 reverted it.

**Test:** `TestWatch/output_has_one_version`, `step_is_rewritten_during_watch` and `random_rewrites_never_mix`.

**Cost:** One listing for each such write; not measured. A job that continues a finished numbered directory, or overwrites a file in one, without its other files needs `uploads abort`. After `--partial`, wholly new names still count as a continuation, because a chain of jobs looks the same.
