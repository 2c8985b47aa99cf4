# A subscription repeated an output after the restore of a backup from two epochs earlier

- **Found by:** an independent tester (a model).
- **Symptom:** An output whose copy the subscriber had deleted was delivered again.
- **Cause:** A position stored the fork of only one earlier epoch. For any other it assumed that nothing was delivered, since the opposite skipped outputs.
- **Fix:** The position also has `earlier_forks`, one for each epoch that led to the present one.
- **Test:** `TestSubscriberRepeatsNoOutputAfterABackupOfAnEarlierEpoch`, `TestSubscriberGetsOutputsOfANewerBackupOfAnEarlierEpoch`.
- **Cost:** One number in the subscription's state for each restore.
