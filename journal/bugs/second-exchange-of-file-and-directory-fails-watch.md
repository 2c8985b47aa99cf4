# A second exchange of a file and a directory fails the watch

**Fixed** since this was written, by [declared outputs](../staged-outputs.md); see `TestDeclaredOutputsResolveAmbiguousExecutions`.

- **Found by:** an independent tester (a model).
- **Symptom:** A file and a directory exchanged names twice within `--min-age`, and were then recreated. The watch exited 1 without saving the file, and `get` exited 6.
- **Cause:** Probably `breakMixedCycle` repeats the first exchange, and the second is not recognized. The case passed before 69ed9bab.
- **Fix:** None was tried. That commit stays: of 396 random scenarios, it fixed 91 and broke 10.
- **Test:** `TestKnownWatchBugs/second-exchange-of-file-and-directory-fails-watch`, expected to fail.
