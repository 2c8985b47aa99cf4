# A subscription skipped an output that a restore brought back

- **Found by:** an independent tester (a model).
- **Symptom:** An output was saved and removed while the subscriber was stopped. A restore of the catalog listed it again, but it was never delivered.
- **Cause:** After a restore, an old output without a local copy counted as delivered and then deleted by the user.
- **Fix:** Each output that is reported as not delivered raises `base_revision`. A restore of a backup from before that delivers everything.
- **Test:** `TestSubscriberGetsARestoredOutputThatWasRemovedBeforeItsDelivery` and `TestSubscriberRepeatsNoOutputIfItsLossPrecedesTheBackup`.
- **Cost:** Such a restore repeats every output, even those whose copy was deleted, and can move the local copy to `.~replaced-N~` first.
