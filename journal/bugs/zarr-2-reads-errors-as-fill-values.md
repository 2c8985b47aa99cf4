# zarr 2 read errors as fill values

- **Found by:** an independent tester (a model).
- **Symptom:** zarr 2.18 returned zeros for an unsaved chunk, in the mount and through `depotfs://`.
- **Cause:** It takes a failed `stat`, and any `OSError` of fsspec, for an absent chunk. That includes missing extents and an outage.
- **Fix:** The Python package gives it a `RuntimeError`. In the mount, an unsaved chunk of a format 2 array is a file that cannot be opened; the array's shape tells a nested chunk from its directories. The gateway closes the connection of s3fs (by its User-Agent) instead of sending an error status for a key that is named like a chunk, because s3fs raises an `OSError` for every status.
- **Test:** `test_zarr_2_gets_no_error_that_it_takes_for_absence`, `TestMountShowsAnUnsavedChunkToZarr2`, `TestFailedReadOfAChunkClosesTheConnectionOfS3FS`. They send zarr 2's calls; the library itself was run once on each path.
- **Cost:** Each `cat` walks the stack; not measured. s3fs raised its error after 48 s of retries (one run), and only the gateway's log has the cause. In an outage each of its 25 attempts waits for `--timeout`. That applies to zarr 3 with a store of format 2 too, and to any key with a numeric name.
- **Variants:** Another tester (a model) found that the gateway's rule missed a private chunk (403), the metadata keys, and a nested array named `c`, which it took for format 3. It now covers them, and looks for `c/.zarray`. So s3fs also reports a refusal of a chunk, and an outage in a format 3 store, as a closed connection after its retries.
- **Still open:** In the mount, zarr 2 still reads fill values in an outage, where the lookup of the array's directory must fail too. `TestMountShowsASavedChunkToZarr2InAnOutage` is expected to fail.
- **Still open in the gateway:** `"rho" in group` is false in an outage. It calls `isfile` of fsspec, which returns false after any exception, so no response can prevent it. `test_membership_in_a_mapper_of_s3fs_raises_in_an_outage` is expected to fail.
- **Also open:** Through s3fs it reads a private `.zattrs` as empty, because [a closed connection for metadata stalled listings](zarr-2-listing-stalls-on-private-array.md).
