# A subscription repeats an output after the restore of a backup from two epochs earlier (open)

- **Found by:** an independent tester (a model).
- **Symptom:** An output whose copy the subscriber had deleted was delivered again.
- **Cause:** A position stores the fork of only one earlier epoch. For any other it assumes that nothing was delivered, since the opposite skipped outputs.
- **Fix:** None was tried. It needs the fork of every epoch in the subscription's state.
- **Test:** `TestSubscriberRepeatsNoOutputAfterABackupOfAnEarlierEpoch`, which is expected to fail.
- **Cost:** None.
