# `put` saved a torn file from the page cache

**Found by:** an independent tester (a model).

**Symptom:** While another host rewrote a file on FUSE, 19 of 20 puts saved a mix of many passes, and exited 0.

**Cause:** A snapshot made both of its passes through one descriptor, so the page cache served the second.

**Fix:** `Entry.RevalidateCache` opens the inode again between the passes, also for a prefix and a buffered snapshot.

**Test:** `TestSources/rewrite_behind_a_cache`.

**Cost:** The second pass reads from the server.
