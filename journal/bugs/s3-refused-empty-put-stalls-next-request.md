# A refused empty PUT stalled boto3's next request

- **Found by:** an independent tester (a model).
- **Symptom:** That request waited for its read timeout, and its retry got a false 412.
- **Cause:** botocore needs 100 Continue even for an empty body. The gateway sent it only when it opened the body, after some refusals.
- **Fix:** It is sent before any check.
- **Test:** `refused-empty-put` of `TestAPI` in `test/s3`.
- **Cost:** None.
