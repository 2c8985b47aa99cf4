# An S3 deletion let another user recreate a directory

- **Found by:** an independent tester (a model).
- **Symptom:** After the deletion of its last key, a colleague's PUT recreated a directory of mode 755 as their own, with mode 1777 and no group.
- **Cause:** `isRecreatable` assumed that the owner would be the next to write there.
- **Fix:** A directory is pruned only if it has the mode and group of an implicit parent, or if nobody else can create it again.
- **Test:** `TestDirectoryIsRecreatableOnlyIfNoUserWouldChangeItsProtection`.
- **Cost:** The root of a tree that `put` has saved in a shared directory stays as an empty common prefix, until `depotfs rm` or DeleteBucket removes it.
