# A change of one part drops the other hosts' files

- **Found by:** an independent tester (a model).
- **Symptom:** A job changed one file of a published output, which was replaced by that host's part.
- **Cause:** The unchanged part was never staged, and its success counted as an empty part.
- **Fix:** It is staged once another part has sealed a new version. An empty part drops nothing. See [the publication check](../publication-check.md).
- **Test:** `TestPublicationCheck/unchanged_part_joins_a_new_version`, `TestEmptyPartDropsNothingThatItHad`.
- **Cost:** The unchanged part is sent again. If it is gone, the new version stays incomplete.
