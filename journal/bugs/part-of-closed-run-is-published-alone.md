# A part of a closed run is published alone

- **Found by:** an independent tester (a model).
- **Symptom:** A later job published one host's leftover as the whole output.
- **Cause:** A part was a leftover only if the open run had had an earlier attempt.
- **Fix:** Every inherited directory needs all parts, and the previous attempt is remembered across a close. The history model then found the same with plain `put --part` after watches, whose older files now accept no empty part. See [the publication check](../publication-check.md).
- **Test:** `TestPublicationCheck/part_of_a_closed_run`, `TestPlainPartsAfterWatchesAcceptNoEmptyPart`.
- **Cost:** Parts that are older than the attempt are published only at success.
