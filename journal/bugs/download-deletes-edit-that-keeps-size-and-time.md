# An edit that kept size and time was deleted

- **Found by:** a model.
- **Symptom:** Shown in the test: a follower replaced such a file. A subscription, and the pruning of a replaced directory, used the same check. The manual listed this as a limit.
- **Cause:** The delivery log had only sizes and modification times.
- **Fix:** It also has each file's ctime and a digest of its extents' digests. If the ctime differs, the file is hashed before it is replaced or deleted. The ctime alone would have kept a duplicate of every file that had been renamed, linked or given another mode.
- **Test:** `TestFollowerKeepsAnEditThatPreservesSizeAndTime`.
- **Cost:** Three more records for each file, so the log wraps after about 2 million files. A file whose extent length is no power of two is read once after its download. Files that an earlier release delivered are still judged by size and time. Time not measured.
