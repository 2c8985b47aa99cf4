# A watch published files on FUSE as empty

**Found by:** an independent tester (a model).

**Symptom:** Another host created the files of an output, and wrote them 2 s later. The watch published some as empty, and exited 0.

**Cause:** The watch's own polling had cached the size 0. On FUSE an open does not refresh a status, and FUSE did not count as a file system that caches one.

**Fix:** FUSE and unknown file systems count as caching. Each check of a status opens the file, and each open there forces a new status with `statx`.

**Test:** `TestSources/cached_empty_status`.

**Cost:** One more request to such a file server for each open, and an open for each check.
