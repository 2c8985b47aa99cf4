# xarray read an unfinished store without its coordinate

- **Found by:** an independent tester (a model).
- **Symptom:** `sel` fell back to positions, and returned a wrong value.
- **Cause:** zarr skips a listed child that has no metadata, as `!UNFINISHED` has none.
- **Fix:** In Python and the gateway, metadata below that marker is an error. In the mount the kernel answers for a path below a file, so the group also lists a symlink that cannot be read. Below the root of a `--partial` run no marker is listed, so Python's coroutine `_ls` applies the rule for absent chunks to a group.
- **Test:** `test_unfinished_stores.py`, `TestMountFailsReadersThatSelectEntriesOfAnUnfinishedDirectory`.
- **Cost:** Listing the arrays of an unfinished group needs `partial`. zarr's listing of any group takes about three more round trips; not measured.
- **Still open:** A group below the root of a `--partial` run, in the mount and the gateway. zarr's listing there is that of `cp -r`, which must succeed for a finished output of an unfinished run. A subtest of `TestMountShowsAnUnsavedChunkToZarr2` is expected to fail.
