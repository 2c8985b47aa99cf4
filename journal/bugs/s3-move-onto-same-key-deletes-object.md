# An S3 move onto the same key deleted the object

- **Found by:** an independent tester (a model).
- **Symptom:** `aws s3 mv` and `s5cmd mv` exited 0 with the objects in the trash.
- **Cause:** The gateway accepted a copy onto its own source that changed nothing, so the client went on to delete the source.
- **Fix:** A CopyObject onto its source that sets no header or checksum gets `InvalidRequest`. So does the completion of a multipart copy whose parts are the whole current object and which sets no new header value.
- **Test:** `copy-onto-itself` of `TestAPI` in `test/s3`.
- **Cost:** Stricter than Amazon S3: dropping all metadata takes a CopyObject with one header, such as `Content-Type`.
- **Failed attempt:** Refusing only the directive `COPY` missed s5cmd, which sends `REPLACE` with no header.
