# The part of a cut-off host is sealed as empty

- **Found by:** an independent tester (a model).
- **Symptom:** A checkpoint was written and deleted while one host's watch was suspended, and was published without that part.
- **Cause:** A part could not tell "never had" from "deleted".
- **Fix:** An empty part needs evidence, such as scans without a gap. See [the publication check](../publication-check.md).
- **Test:** `TestEmptyPartNeedsEvidence`, `TestPublicationCheck/suspended_part`.
- **Cost:** A directory that a host really lacks stays incomplete if that host's watch was dead or suspended meanwhile.
