# rclone move deleted the source of a lost file

- **Found by:** an independent tester (a model).
- **Symptom:** It exited 0 without an upload.
- **Cause:** Listings and HEADs showed the stored MD5 and times, whatever had become of the replicas.
- **Fix:** A file with a lost extent gets a placeholder's ETag and times there.
- **Test:** `TestLostFileLooksLikeNoCopyOfItsSource`.
- **Cost:** One request a second from a busy gateway, and a loss shows that late. While the damage is still being counted, a file can be missed.
