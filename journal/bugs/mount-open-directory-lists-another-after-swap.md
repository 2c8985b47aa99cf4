# An open directory listed another one

- **Found by:** an independent tester (a model).
- **Symptom:** After two directories were swapped by `mv`, a descriptor of the first listed and opened the entries of the second.
- **Cause:** A directory's inode stood only for its path.
- **Fix:** Its identity includes the revision at which it got its path. A listing, and a lookup that finds nothing or a newer entry, check that revision afterwards and fail with `ESTALE`.
- **Test:** `TestMountDistinguishesReplacements/open_directory`.
- **Cost:** One more lookup in the name cache for those calls; not measured. A directory that is moved away and back is stale too.
