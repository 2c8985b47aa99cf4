# An S3 deletion let another user recreate a directory

- **Found by:** an independent tester (a model).
- **Symptom:** After the deletion of its last key, a colleague's PUT recreated a directory of mode 755 as their own, with mode 1777 and no group.
- **Cause:** `isRecreatable` assumed that the owner would be the next to write there.
- **Fix:** A directory whose group is not its parent's is pruned only if nobody else can create it again.
- **Test:** `TestDirectoryIsRecreatableOnlyIfItWouldKeepItsGroup`.
- **Cost:** Such a directory stays as an empty common prefix, until `depotfs rm` or DeleteBucket removes it.
- **Failed attempt:** keeping every directory of mode 755 in a shared parent too. A tester (a model) showed that `aws s3 rm --recursive` and `rclone move` of a run then left a prefix that no S3 request removes. Such a directory hides nothing, so its name is free again, as after `rm -r`.
- **Still open:** Such a directory, for that reason. `TestDeletionOfTheLastObjectLetsNoOtherUserTakeItsDirectory` is expected to fail.
- **Closed in format 5:** see [reserved paths](../reserved-paths.md).
