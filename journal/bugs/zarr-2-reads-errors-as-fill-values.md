# zarr 2 read errors as fill values

- **Found by:** an independent tester (a model).
- **Symptom:** zarr 2.18 returned zeros for an unsaved chunk, in the mount and through `depotfs://`.
- **Cause:** It takes a failed `stat`, and any `OSError` of fsspec, for an absent chunk. That includes missing extents and an outage.
- **Fix:** The Python package gives it a `RuntimeError`. In the mount, an unsaved chunk of a format 2 array is a file that cannot be opened.
- **Test:** `test_zarr_2_gets_no_error_that_it_takes_for_absence`, `TestMountShowsAnUnsavedChunkToZarr2`. Both send zarr 2's calls; the library itself was run once.
- **Cost:** Each `cat` walks the stack. Not measured.
- **Still open:** In the mount, zarr 2 still reads fill values where `stat` must fail: in an outage (`TestMountShowsASavedChunkToZarr2InAnOutage` is expected to fail), and for nested chunks (`dimension_separator="/"`), where an absent name may be a directory's. With s3fs, whose errors are not ours to change, it does so after any error.
