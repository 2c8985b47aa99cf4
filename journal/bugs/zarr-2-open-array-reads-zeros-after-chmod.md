# An open zarr 2 array reads zeros through s3fs after a `chmod` (another program's)

**Not fixed:** it does the same without depotfs, and is now listed with [the other programs](../../docs/analysis.md#other-programs).

- **Found by:** an independent tester (a model).
- **Symptom:** After `chmod 700` of the whole store, a reader that had opened an array got zeros with no error. feb0db8 does the same.
- **Cause:** The gateway closes the connection for a refused chunk only if the array's metadata is still readable.
- **Fix:** None. Closing it for every refused GET would not help, because s3fs sends a HEAD first. Closing it for a HEAD too [was a regression](zarr-2-listing-stalls-on-private-array.md): this request equals that for any file with a numeric name in a private directory, whose error would take about 40 s.
- **Test:** `TestRefusalClosesTheConnectionOfS3FSForAChunkOfAnOpenArray`, which is expected to fail.
- **Cost:** None.
