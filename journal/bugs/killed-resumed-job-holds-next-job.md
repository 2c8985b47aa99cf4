# A resumed job that is killed early leaves the next job's run unfinished

**Fixed** since this was written, by [declared outputs](../staged-outputs.md); see `TestDeclaredOutputsResolveAmbiguousExecutions`.

- **Found by:** an independent tester (a model).
- **Symptom:** A job resumed an upload, and was killed within `--min-age`. The next one started at once from another directory, and succeeded. Its watch exited 0, but `get` exited 6 until a later `put`.
- **Cause:** `selectRecentlyOpenedIDs` takes the killed job for another host of the next one.
- **Fix:** None. Both make the same requests, and reverting [that fix](resumed-host-is-not-awaited.md) would let a run read as whole without one host's parts.
- **Test:** `TestKnownWatchBugs/killed-resumed-job-holds-next-job`, expected to fail.
