# S3 clients could not remove a bucket with a kept version

- **Found by:** an independent tester (a model).
- **Symptom:** `aws s3 rb --force` and `rclone purge` always failed with BucketNotEmpty.
- **Cause:** Listings omit kept versions, but DeleteBucket counted them.
- **Fix:** If a bucket has nothing else, DeleteBucket moves them to the trash.
- **Test:** `TestKeptVersionsDifferFromNumberedBackups`.
- **Cost:** Deleting the keys of a prefix still leaves its kept versions, which may be only copies.
