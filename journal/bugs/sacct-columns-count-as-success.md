# Some columns of `sacct` count as a success

**Fixed** since this was written, by [declared outputs](../staged-outputs.md); see `TestOnlyAZeroOrADirectoryIsASuccess`.

- **Found by:** an independent tester (a model).
- **Symptom:** A failed run read as whole, and its sources were deleted. The texts were written by hand, without Slurm.
- **Cause:** [Rows](until-file-misreads-sacct.md) need a state, and a list of exit codes allowed no delimiter.
- **Fix:** The trailing `|` of `--parsable --format ExitCode` is ignored.
- **Test:** `TestUntilFileWithRowsOfSacct`.

Open (`TestUntilFileWithOtherColumnsOfSacct`, expected to fail):

- JobID and ExitCode with a header. Skipping the header would take a job ID below 1000 for a status.
- A `PREEMPTED` task before a `COMPLETED` one, without IDs. A requeued job has the same text.
- A failure after the first 4 KiB of a list without states. No fix was tried.
