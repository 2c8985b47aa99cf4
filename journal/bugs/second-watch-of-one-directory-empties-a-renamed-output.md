# A second watch of one directory emptied a renamed output

- **Found by:** an independent tester (a model).
- **Symptom:** Two nodes watched one scratch directory with `--remove-source`. `plt4/` was empty and whole, and its files were in `plt4.~139~/`.
- **Cause:** The slower watch took the files that the other had just renamed and removed for an earlier version.
- **Fix:** An only copy does not count as one if the watch has seen its name in the temporary directory, or if the local directory has no file.
- **Test:** `TestFilesThatAnotherWatchHasRemovedAreNoEarlierVersion`. The race itself was checked with the tester's script.
- **Cost:** None.
