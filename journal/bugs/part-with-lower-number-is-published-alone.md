# An output with a lower number is published with one part

- **Found by:** an independent tester (a model).
- **Symptom:** A host that had not begun `plt_t0.5` sealed it as empty, having sealed `plt_t0.25`.
- **Cause:** "Later" was the order of the numbers in the names.
- **Fix:** It is the order of first staging. See [the publication check](../publication-check.md).
- **Test:** `TestPartPassesOnlyWhatWasStagedBeforeItsOutput`.
- **Cost:** A failed part does not pass what a late part stages after its exit. One more row for each output, part and series.
