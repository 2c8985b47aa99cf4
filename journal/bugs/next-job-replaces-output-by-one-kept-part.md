# The next job replaces an output by one kept part

- **Found by:** an independent tester (a model).
- **Symptom:** The faster host's kept part of `chk1` replaced the whole in the next job.
- **Cause:** The other part counted as empty, and only a watch was refused a subset.
- **Fix:** An empty part may drop nothing that the predecessor had from it. See [the publication check](../publication-check.md).
- **Test:** `TestEmptyPartDropsNothingThatItHad`, `TestPublicationCheck/kept_part`.
- **Cost:** None.
