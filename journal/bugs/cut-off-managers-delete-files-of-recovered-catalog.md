# Cut-off managers deleted files of a recovered catalog

- **Found by:** an independent tester (a model).
- **Symptom:** After an unforced recovery on the larger side of a partition, an overwrite and `trash empty` on the smaller side exited 0. Both versions were then lost.
- **Cause:** Managers stopped only on evidence of a later epoch, which a partition withholds.
- **Fix:** A manager acknowledges, purges and frees only while the silent depots are no [quorum](../depot-quorum.md), and an activation waits until that has taken effect.
- **Test:** `TestManagersThatAreCutOffFromAnUnforcedRecoveryAcknowledgeNothing`, `TestChangesNeedMostOfTheSitesThatHaveNotLeft`, and those of `internal/manager/depotquorum`.
- **Cost:** Users' changes stop while most depot sites, and at least k, are silent. An unforced activation takes 6 to 15 s longer, and needs k sites.
