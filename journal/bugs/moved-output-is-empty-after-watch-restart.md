# After a restart of the watch, a moved, emptied output is saved as empty

**Fixed** since this was written, by [declared outputs](../staged-outputs.md); see `TestDeclaredOutputsResolveAmbiguousExecutions`.

- **Found by:** an independent tester (a model).
- **Symptom:** `--remove-source` emptied `plt1`, and the watch was restarted. The job moved `plt1` to `plt1.old.77` and wrote it again. `get plt1.old.77` exited 0 with no file. The files were in `plt1.~VERSION~`.
- **Cause:** `goneIdentities` has only the outputs that this process has emptied, and the new path has no tombstone.
- **Fix:** None was tried.
- **Test:** `TestKnownWatchBugs/moved-output-is-empty-after-watch-restart`, expected to fail.
