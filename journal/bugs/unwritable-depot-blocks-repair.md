# A depot that could not store stopped repair in a full pool

- **Found by:** an independent tester (a model).
- **Symptom:** One depot without free inodes reported free bytes, so no trash was purged elsewhere, and extents stayed below k until they were lost.
- **Cause:** Free bytes came from the block count of `statfs` alone.
- **Fix:** A write that the file system refuses starts a test write of the same length. The depot reports no free bytes until one succeeds, which repair, admission and drains all see. A shortage of descriptors or memory does not count.
- **Test:** `TestDiskThatRefusesWritesHasNoFreeBytes`.
- **Cost:** Such a depot repeats the test write at least every 10 s, and takes no small replicas that would fit. Speed not measured.

The same fix lets a restore adopt the copies on a depot that can read but not store. An independent tester (a model) had found that adoption chose that depot as its target for ever.
