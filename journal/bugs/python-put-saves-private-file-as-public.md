# Python's `put` saved a private file with mode 644

- **Found by:** an independent tester (a model).
- **Symptom:** Other users could read the copy of a file of mode 600, or of a file in a directory of mode 700.
- **Cause:** `put` copied no mode, like fsspec's local file system.
- **Fix:** A new file lacks the read bits that its source lacks, and those that a directory denies which the same `put` saves. As with `cp`, a replaced file keeps its mode, and `a/` does not save the directory `a` itself.
- **Test:** `test_modes.py`.
- **Cost:** A result that a program writes with `tempfile` and then puts is private, as after `depotfs put`, until `depotfs chmod` opens it.
- **Directories of `put`:** They had the default mode, so the names in a private one could be listed. The agent now changes the mode of a new directory before it gets an entry, with one more command unless that is 755. A `put` with `maxdepth`, `rsync`, and a `put` that is repeated after a failure between the two commands still leave the default.
- **Variants:** Another tester (a model) found that `fsspec.generic.rsync` uploads a temporary copy of mode 644, and that `get` created a private file with mode 644. The temporary copy now has the permissions that `put` would give. `rsync` does not pass its root, which is [read from its frame](python-rsync-closes-files-below-private-home.md). `get` gives a group or others no permissions unless they may read the remote file.
- **Directories of `get`:** fsspec created them with the default mode. `get` now creates them first, with the remote permissions, for up to two more requests each.
- **Still open:** `rsync` to a local directory creates files and directories with the default mode. That case of `test_download_keeps_a_private_directory_private` is expected to fail.
