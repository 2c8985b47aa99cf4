# A read in a mount still failed if its open raced with a replacement

- **Found by:** an independent tester (a model) of [the first fix](mount-read-fails-if-file-is-replaced-during-open.md), and by that bug's own case on a saturated machine.
- **Symptom:** `open` succeeded and `read` gave EIO, in 2 of 4 runs.
- **Cause:** By the code, the open asked the name cache whether the file was replaced, and that can lag the commit.
- **Fix:** It asks a manager.
- **Test:** None is deterministic. The tester's case then passed 4 of 4 runs, with about 14,000 reads each.
- **Cost:** Lookups of a path bypass the cache for a minute after any open that got no extents.
