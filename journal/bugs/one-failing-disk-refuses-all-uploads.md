# One failing disk among five sites refused every upload

- **Found by:** an independent tester (a model).
- **Symptom:** Every `put` exited 4 in a nearly empty pool, until the depot was stopped.
- **Cause:** The depot stayed online with no free space. Admission took it for a site of size zero, and demanded room for one more loss.
- **Fix:** A depot that could store nothing even if it were emptied counts like an offline one.
- **Test:** `TestSiteWhoseOnlyDiskHasFailedIsLeftOutOfTheSpaceEstimate`.
- **Cost:** None.
