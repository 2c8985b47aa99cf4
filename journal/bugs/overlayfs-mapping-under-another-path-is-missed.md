# A mapping under another path was missed

- **Found by:** an independent tester (a model).
- **Symptom:** On overlayfs, `--remove-source` deleted a file that was mapped for writing through a bind mount.
- **Cause:** Mappings were compared by path.
- **Fix:** They are also compared by device and inode, as the kernel shows those for a mapping of the file by `put` itself.
- **Test:** `TestMappingUnderAnotherPathCountsAsAWriter`.
- **Cost:** One `mmap` for each file that shares its name or inode number with a mapping; not measured.
