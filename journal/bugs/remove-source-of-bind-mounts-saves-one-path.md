# `--remove-source` of two bind mounts saved only one

- **Found by:** an independent tester (a model).
- **Symptom:** With two mounts of one directory as arguments, `put` saved 60 of 120 files and exited 0.
- **Cause:** Overlapping arguments were found by their paths, so files were removed before they were read under the second one.
- **Fix:** `--remove-source` first lists all directories, and defers removals to the end if an inode has two paths.
- **Test:** `TestOverlapIsFoundByInode`. With real bind mounts, 120 files are now saved.
- **Cost:** One more listing of the directories; not measured.
