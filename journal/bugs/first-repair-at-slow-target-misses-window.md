# The first repair at a slow target missed W

- **Found by:** a model, from the journal's open items.
- **Symptom:** A copy to a site that received a few KB/s was never repeated, unless another from the same source sites had completed much faster.
- **Cause:** Without that measurement, a slow target looks like slow sources.
- **Fix:** A repair that has run for W/4, and would take over 3W/4, is repeated at another site. The same source sites get one such probe in each W/4. If it is fast, it is the measurement for the other copies.
- **Test:** `TestFirstRepairAtASlowTargetIsRepeated`.
- **Cost:** Sources that are too slow for W send one more batch in each W/4. Several slow targets in a row can still use up W.
