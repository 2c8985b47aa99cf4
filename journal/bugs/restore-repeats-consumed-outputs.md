# After a catalog restore, a subscription repeats outputs that the user has deleted

- **Found by:** an independent tester (a model).
- **Symptom:** After the backup, an output was saved and removed before its delivery. The restore made `subscribe` download five processed outputs again, although the backup lacked the removed one.
- **Cause:** A regression of [the fix for a skipped output](subscription-skips-a-restored-output-that-it-missed.md). `reportLoss` raises `base_revision` for any loss, so `applyRestore` takes no output for delivered.
- **Fix:** The subscription [records what it has delivered](../delivery-records.md).
- **Test:** `TestSubscriberRepeatsNoOutputIfTheBackupLacksTheLostOne`.
