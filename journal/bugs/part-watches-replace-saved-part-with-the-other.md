# Part watches replace a saved part with the other

- **Found by:** an independent tester (a model).
- **Symptom:** One host's part was saved as an ordinary directory. The other host's part replaced it.
- **Cause:** The first host staged nothing, and its success counted as an empty part.
- **Fix:** A part is staged unless a published output has it, and an inherited one needs all parts. See [the publication check](../publication-check.md).
- **Test:** `TestPublicationCheck/part_of_an_ordinary_directory`.
- **Cost:** That part is sent again.
