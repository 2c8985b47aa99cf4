# A copy from the mount kept the symlink `!UNFINISHED.zarr`

- **Found by:** an independent tester (a model).
- **Symptom:** After `cp -a` of an unfinished zarr group was repeated, the whole copy still had that dangling symlink.
- **Cause:** A regression: only its target failed, so the symlink itself could be copied.
- **Fix:** `readlink` fails with ENODATA.
- **Test:** `TestMountFailsReadersThatSelectEntriesOfAnUnfinishedDirectory`.
- **Cost:** `ls -l` of such a group reports that error beside its listing.
