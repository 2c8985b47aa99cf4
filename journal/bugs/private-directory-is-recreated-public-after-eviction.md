# A private directory is recreated public once its tombstone is evicted

- **Found by:** a model, from reading the code.
- **Symptom:** A save below the path of a removed private directory creates it with mode 1777, after one to two million later tombstones.
- **Cause:** The table of tombstones is bounded, because nothing charges a user for them.
- **Fix:** None; it is open.
- **Test:** `TestPrivateDirectoryIsRecreatedPrivateAfterItsTombstoneIsEvicted`, which is expected to fail.
- **Cost:** None.
- **Argument:** the number of removed private paths has no bound, so bounded state must confuse some of them with unused paths. An unused path needs a shared parent, and a former private one a closed parent. A Bloom filter per owner would choose the closed one, and so make more and more new directories private. It was not built.
