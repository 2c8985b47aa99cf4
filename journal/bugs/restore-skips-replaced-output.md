# A subscription skips a restored version that was replaced before its delivery (open)

- **Found by:** an independent tester (a model).
- **Symptom:** While the subscriber was stopped, version 1 was saved, backed up, and replaced by `put` or `mv`. The user deleted the delivered copy of version 2. After the restore, version 1 was current but never delivered.
- **Cause:** A replaced version counts as no loss, so `base_revision` stays, and `getScanStart` takes version 1 for processed.
- **Fix:** None was tried. One needs to record each path whose version was replaced before its delivery. Raising `base_revision` instead would [repeat all outputs](restore-repeats-consumed-outputs.md).
- **Test:** `TestSubscriberGetsARestoredOutputThatWasReplacedBeforeItsDelivery`, expected to fail.
