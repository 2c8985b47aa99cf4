# A subscription skips a restored version that was replaced before its delivery

- **Found by:** an independent tester (a model).
- **Symptom:** While the subscriber was stopped, version 1 was saved, backed up, and replaced by `put` or `mv`. The user deleted the delivered copy of version 2. After the restore, version 1 was current but never delivered.
- **Cause:** A replaced version counts as no loss, so `base_revision` stays, and `getScanStart` takes version 1 for processed.
- **Fix:** The subscription [records what it has delivered](../delivery-records.md).
- **Test:** `TestSubscriberGetsARestoredOutputThatWasReplacedBeforeItsDelivery`.
