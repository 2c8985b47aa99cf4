# A filter by age deleted a new file during a depot outage

- **Found by:** an independent tester (a model).
- **Symptom:** `rclone delete --min-age 30d` deleted a new file whose depots were offline.
- **Cause:** The gateway gave a file with a lost extent the time 0.
- **Fix:** Its time is one second before that of its source, or of its PUT if the client has sent none.
- **Test:** `TestLostFileLooksLikeNoCopyOfItsSource`.
- **Cost:** For a lost object without `x-amz-meta-mtime`, only the ETag shows the loss, so `aws s3 sync` and `rclone move --update` take it for a copy.
