# A killed part leaves a step without some ranks

- **Found by:** an independent tester (a model).
- **Symptom:** A watch sealed its file of a step, and was killed. The other host's file was never published.
- **Cause:** The catalog learned what a part had passed only from its failure.
- **Fix:** The seal of a `next` output says that the part has completed the group. Any live part publishes what that allows. See [the publication check](../publication-check.md).
- **Test:** `TestCompleteGroupOutlastsItsPart`, `TestOutputs/late_part_after_a_killed_one`.
- **Cost:** One row for each group.
