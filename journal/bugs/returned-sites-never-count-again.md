# Sites that returned never counted again

- **Found by:** an independent tester (a model), as a regression of the [depot quorum](../depot-quorum.md).
- **Symptom:** Two of three sites were down for W/2, and returned after the third had stopped. Every change exited 7.
- **Cause:** The set had shrunk to one site, whose silence was a quorum and prevented clearing the marks.
- **Fix:** The set takes absent depots until it has k sites.
- **Test:** `TestAbsentDepotsDoNotTakeTheSetBelowKSites`.
- **Cost:** With fewer than k sites left, an activation needs absent sites too, or `--force`.
