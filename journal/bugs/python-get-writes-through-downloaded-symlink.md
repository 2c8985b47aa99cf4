# Python's `get` wrote through a downloaded symlink

- **Found by:** an independent tester (a model).
- **Symptom:** `depotfs get` delivered the symlink `out`, and its owner replaced it by a directory. A recursive `get` in Python then overwrote files in the symlink's target.
- **Cause:** It followed every local symlink, like fsspec's local file system.
- **Fix:** It removes a symlink that has [the mark of a download](get-follows-downloaded-symlink-in-local.md) and a name of the remote path, and refuses one in the destination that the user has given.
- **Test:** `test_downloaded_symlinks.py`.
- **Cost:** One `lstat` for each local path component that is also in the remote path. Not measured.
- **Variant:** fsspec created all directories first, so empty ones appeared in the target. `get` now creates them itself, from the top.
- **Still open:** `fsspec.generic.rsync` writes with fsspec's local file system, which follows the symlink. Its test is expected to fail.
