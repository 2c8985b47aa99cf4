# The file of a writer that could not be seen was deleted

**Found by** an independent tester (a model).

**Symptom.** A writer on another host paused for over 30 s, and lost all that it wrote after `put --remove-source`. The script `remove-source-misses-another-users-writer` shows the same for another local user, with no pause.

**Cause.** That no writer was seen counted as there being none. The test of this paused for only 2 s.

**Fix.** Only a lease on a file system known to be local proves that a file has no writer. Any other file goes only as part of an output that its series or a rename has finished, or after a successful `--until-file`. Age is no proof, with `--by-age` either. The 30 s wait is gone.

**Test.** `TestUndetectableWritersRequireAFinishedOutputOrASuccessfulRun`, `TestWritersAreDetectableOnlyOnKnownLocalFilesystems`, and `checkPausedWriter`, whose pause outlasts `put`.

**Cost.** On shared file systems and macOS, a finished run is freed by `--remove-source --watch --until-file .`, and `--by-age` frees nothing before the end.
