# A private directory is recreated public once its tombstone is evicted

- **Found by:** a model, from reading the code.
- **Symptom:** A save below the path of a removed private directory creates it with mode 1777, after one to two million later tombstones. Any user's removals counted, of public directories too.
- **Cause:** The table of tombstones is bounded, because nothing charges a user for them.
- **Fix:** In part. A tombstone that protects a path is in a queue of the directory's owner, and only that owner's other such tombstones evict it. It is open for an owner of over a million of them.
- **Test:** `TestUnrelatedRemovalsEvictNoProtectingTombstone`, and `TestPrivateDirectoryIsRecreatedPrivateAfterItsTombstoneIsEvicted`, which is expected to fail.
- **Cost:** Up to two million more tombstones per owner, and two more lookups for each tombstone of a directory. Not measured. Tombstones of earlier releases stay in the shared queue.
- **Argument:** the number of removed private paths has no bound, so bounded state must confuse some of them with unused paths. An unused path needs a shared parent, and a former private one a closed parent. A Bloom filter per owner would choose the closed one, and so make more and more new directories private. It was not built.
- **Closed in format 5:** see [reserved paths](../reserved-paths.md).
