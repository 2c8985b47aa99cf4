# xarray read an unfinished store without its coordinate

- **Found by:** an independent tester (a model).
- **Symptom:** `sel` fell back to positions, and returned a wrong value.
- **Cause:** zarr skips a listed child that has no metadata, as `!UNFINISHED` has none.
- **Fix:** In Python and the gateway, metadata below that marker is an error.
- **Test:** `test_unfinished_stores.py`, with one expected failure.
- **Cost:** Listing the arrays of an unfinished group needs `partial`.
- **Still open:** In the mount the kernel answers for a path below a file. A store below the root of a `--partial` run lists no marker; refusing its metadata would keep a recursive copy from delivering saved files.
