# A private subdirectory was forgotten after eight later parents

- **Found by:** a model, from reading the code.
- **Symptom:** After nine moves of `/project`, a save recreated its former private subdirectory with mode 1777.
- **Cause:** It was found only through the tombstone of its parent, and a path keeps 8 of those per owner.
- **Fix:** Before a tombstone is displaced, each protected directory below it gets one under its own path. An unprotected one deletes that of its predecessor.
- **Test:** `TestPrivateSubdirectoryOutlastsManyLaterParents`.
- **Cost:** From the ninth reuse of a path on, a move or removal reads the directories of the oldest tree that have subdirectories, up to 131,072 rows. A protected directory beyond that, or beyond the 256th, is still forgotten. One more lookup per new directory. Not measured.
- **Follow-up:** a tester (a model) evicted everyone's tombstones with 35 trees of 62,500 private directories. One tree now writes at most 256 (`TestOneDisplacedTreeEvictsFewTombstones`).
