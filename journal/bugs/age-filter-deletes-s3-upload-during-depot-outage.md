# A filter by age deleted a new S3 upload during a depot outage

- **Found by:** an independent tester (a model).
- **Symptom:** As `age-filter-deletes-file-during-depot-outage`, for an object from `aws s3 cp`.
- **Cause:** Without `x-amz-meta-mtime`, the gateway still gave a lost object the time 0.
- **Fix:** It uses one second before the time of the PUT.
- **Test:** `TestLostFileLooksLikeNoCopyOfItsSource`.
- **Cost:** Only the ETag shows the loss of such an object.
