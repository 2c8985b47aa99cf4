# zarr 2 read a private chunk as fill values through s3fs

- **Found by:** an independent tester (a model).
- **Symptom:** No error, and wrong values.
- **Cause:** s3fs raises an `OSError` for a 403, which zarr 2 takes for absence.
- **Fix:** A 403 for an object has a header that is no UTF-8, for which aiobotocore raises another error.
- **Test:** `TestZarr2FailsOnAChunkThatItMayNotRead`.
- **Cost:** s3fs users lose `PermissionError`. It is a workaround, and depends on aiobotocore's decoding.
