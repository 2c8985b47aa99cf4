# A HEAD changed the ETag of an unchanged object

- **Found by:** an independent tester (a model).
- **Symptom:** DuckDB aborted its query.
- **Cause:** An MD5 that was stored later became the ETag.
- **Fix:** The catalog marks it as late, and the gateway shows it only as `x-amz-meta-md5chksum`.
- **Test:** `TestAPI/md5`.
- **Cost:** rclone needs a HEAD for the MD5 of such an object.
