# Fewer hosts publish a part of a leftover

- **Found by:** an independent tester (a model).
- **Symptom:** A job on two hosts, or on one, published what a job on three had left there.
- **Cause:** "Every part" was checked against the present N.
- **Fix:** The run records when N last changed. No signal completes an inherited output that is older. See [the publication check](../publication-check.md).
- **Test:** `TestPublicationCheck/fewer_hosts`.
- **Cost:** Such an output needs `--until-file .`, even if it is whole.
