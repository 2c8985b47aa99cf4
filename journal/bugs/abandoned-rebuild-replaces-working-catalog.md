# An abandoned restore replaced the working catalog, and an abandoned recovery split it

- **Found by:** an independent tester (a model).
- **Symptom:** A restore on a cut-off manager was given up for one on another. When the first manager started, every voter took its backup, and lost the files saved since. After two recoveries with the same epoch, both groups kept a leader.
- **Cause:** A restore that no depot answers skips epochs, and any member's higher epoch was adopted. Only non-members of a rival group were stopped.
- **Fix:** A rebuilt group records the groups and the epoch that it knowingly replaces. A manager that has the catalog of a rebuilt group with several voters stops a rival that has only one, if that has the same epoch or did not know of this group.
- **Test:** `TestAbandonedRebuildOfAMemberStopsAndReplacesNothing`.
- **Cost:** Two fields in the membership. A rival that has gained a second voter, or that an earlier release rebuilt, still wins with a higher epoch. So does any rebuild against a group that was never rebuilt, which is what a recovery is for.
