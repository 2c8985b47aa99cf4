# An empty until-file with a writer counts as a success after 30 s

**Fixed** since this was written, by [declared outputs](../staged-outputs.md); see `TestOnlyAZeroOrADirectoryIsASuccess`.

- **Found by:** a developer (a model), as the limit of [the wait for a writer](slow-status-command-counts-as-success.md).
- **Symptom:** If `sacct > FILE` takes longer than 30 s, the watch can finish the run as a success before the failure is written.
- **Cause:** After `untilFileWriterTimeout`, `readStatus` ignores the writer, and an empty file is a success.
- **Fix:** None was tried. One needs to tell a slow command from a script that holds the file as a lock until the watch has exited, or to stop accepting such a lock as a success. The case `file stays open` of `TestEmptyUntilFileWithWriterIsAwaited` demands that success, so it must change with the fix.
- **Test:** `TestEmptyUntilFileWithWriterIsNoSuccessAfterTheTimeout`, expected to fail.
- **Variant:** Another tester (a model) got a success at once if the slow command had already written a header. It has no test of its own.
