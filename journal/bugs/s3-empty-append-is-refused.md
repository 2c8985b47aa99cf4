# An empty append by s3fs to a large object failed

**Symptom.** `s3fs.open(url, "ab").close()` raised `OSError` with `EINVAL` for an object of 5 MiB or more.

**Cause.** s3fs appends with a multipart upload whose first part copies the object. Without a second part, that is a copy onto itself that changes
nothing, which the gateway refuses so that [a move onto the same key](s3-move-onto-same-key-with-metadata-deletes-object.md) fails before its deletion.

**Fix.** Only parts that state a range count for that refusal. s3fs states none, and the AWS CLI states one for each part. Accepting every such
copy was rejected: the refusal of the deletion, which still applies, has a time limit and needs both requests to reach one gateway.

**Tests.** `TestEmptyAppendByS3FSKeepsALargeObject` in `test/interop`, and `TestAPI/empty-append` in `test/s3`.
