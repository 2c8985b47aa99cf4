# A repair waited for a slow copy that had begun at k

- **Found by:** an independent tester (a model).
- **Symptom:** A site was lost while `augment` copied an extent to a slow site. The extent stayed below k until that copy ended, after W.
- **Cause:** A slow copy was repeated elsewhere only if it had been a repair when it began.
- **Fix:** It is also repeated if one of its extents is below k now.
- **Test:** `TestRepairDoesNotWaitForASlowCopyThatBeganAtK`.
- **Cost:** None measured.
