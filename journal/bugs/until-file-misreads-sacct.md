# An until-file with `sacct`'s output was misread

- **Found by:** an independent tester (a model).
- **Symptom:** `PREEMPTED`, `CANCELLED by UID` in parsable output, and a failed task beyond 4 KiB counted as successes. A cancelled step of a completed job counted as a failure, since 454541d. The texts were written by hand, without Slurm.
- **Cause:** The patterns did not parse rows, and only 4 KiB were read.
- **Fix:** The rows are parsed, and a file that begins with one is read whole. Every final state but `COMPLETED` is a failure. If a job's last row is `COMPLETED`, its preemptions and its steps that were cancelled with `0:0` or `0:15` do not count.
- **Test:** `TestUntilFileWithRowsOfSacct`, `FuzzUntilFileFailsOnlyWithANonzeroInteger`.
- **Cost:** A step that was cancelled with another signal, such as `0:9`, still fails the run, because it may be the simulation. Each removal of a source reads the whole file again.

Open: free text (`TestUntilFileWithFreeText`, expected to fail). `job 123 FAILED` counts as a success, and `status 200` as a failure. No rule is right for all text: 200 is a valid exit status, `date > FILE` must succeed, and [matching a state anywhere](until-file-with-other-lists-counts-as-success.md) failed successful runs.
