# A private subdirectory was recreated public

- **Found by:** an independent tester (a model).
- **Symptom:** 700 became 755 after a `chmod` of the moved tree, and 1777 after a second move of its parent.
- **Cause:** The former mode was read from the moved tree as it is now, through the parent's latest tombstone only.
- **Fix:** The first `chmod` or `chown` after a move leaves a tombstone, and a path keeps the last 8 directories of each owner, 32 in all. A [later fix](private-subdirectory-is-forgotten-after-eight-parents.md) covers earlier ones.
- **Test:** `TestPrivateSubdirectoryIsRecreatedPrivate`.
- **Cost:** More tombstones, and up to 32 times the lookups for a new directory at a reused path. Not measured.
- **Follow-up:** a second tester (a model) lost the mode by moving a directory above it out of the moved tree, and by a `chmod` after each of two moves. That directory now leaves a tombstone, and so does the first change after each move. The same test has both cases.
- **Follow-up:** a model found, by reading the code, that a directory which was created and removed in the moved tree replaced the tombstone of its predecessor there. A move or removal now leaves the same tombstone as a `chmod` (`TestSuccessorInAMovedTreeKeepsTheProtectionOfAFormerPath`).
