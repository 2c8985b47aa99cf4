# `rsync` saved public files as private below a private home

- **Found by:** an independent tester (a model).
- **Symptom:** `rsync("/home/alice/results", "depotfs:///users/alice/results")` saved files of mode 644 as 600 if `/home/alice` had mode 700.
- **Cause:** A regression of [the fix for private sources](python-put-saves-private-file-as-public.md), which inferred the root from the names that both paths share, also above the source.
- **Fix:** The root is the source in `rsync`'s own frame. No directory above it counts.
- **Test:** `test_rsync_ignores_private_directories_above_its_source`.
- **Cost:** It depends on the parameter names of `rsync`. Other copies by `fsspec.generic` consider only each file's own mode.
- **Regression:** With `..` in the source, no directory counted, so the files of a private one became public (found by a tester, a model). The root is now normalized: `test_rsync_keeps_a_private_directory_of_a_relative_source_private`.
