# A restore publishes an output without one host's part

- **Found by:** an independent tester (a model).
- **Symptom:** The backup had one part's seal, and the other part's source was removed. The output was published with half of its ranks.
- **Cause:** The absent source counted as an empty part.
- **Fix:** A directory that was first staged in an earlier epoch accepts no empty part, and a restore counts as a gap in the scans. See [the publication check](../publication-check.md).
- **Test:** `TestEmptyPartNeedsEvidence/earlier_epoch`.
- **Cost:** A sparse directory that a restore interrupts stays incomplete.
