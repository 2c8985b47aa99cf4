# An S3 listing skipped a directory that was closed between pages

- **Found by:** an independent tester (a model).
- **Symptom:** `aws s3 sync --delete` deleted 500 local files.
- **Cause:** Only a listing with `continues_revision` reported an unreadable directory that contains its start.
- **Fix:** Every listing does.
- **Test:** `TestGatewayActsAsItsUser`.
- **Cost:** A `start-after` inside a private directory gets 403.
