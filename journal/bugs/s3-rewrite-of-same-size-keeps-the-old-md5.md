# A multipart rewrite of the same size kept the old MD5

- **Found by:** an independent tester (a model).
- **Symptom:** `rclone md5sum` printed the MD5 of the replaced object.
- **Cause:** `dropStaleMD5` compared only sizes.
- **Fix:** A stated MD5 that equals the replaced object's is always dropped.
- **Test:** `TestAPI/stale-md5`.
- **Cost:** After an upload of the same bytes, the next HEAD computes the MD5 again.
