# A removed file with a high k blocks an admitted drain (open)

- **Found by:** an independent tester (a model).
- **Symptom:** With a file of k = 5 in the trash of five sites, `drain` is admitted and exits 1, until the trash expires.
- **Cause:** Admission counts live files only, but repair holds the trash to its k.
- **Fix:** None. The error now names the trash. Purging the item would destroy it on a lender's request, and dropping its replica needs an exception to the health rule. Neither was tried.
- **Test:** `TestTrashWithAHighKBlocksNoAdmittedDrain`, expected to fail.
- **Cost:** None.
