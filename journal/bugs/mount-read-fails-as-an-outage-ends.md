# A read in a mount failed as an outage ended

- **Found by:** an independent tester (a model).
- **Symptom:** EIO for intact files.
- **Cause:** A prompt `Stat` after the read counted as proof, although the read had failed before the network returned.
- **Fix:** Only a read that began after a prompt answer can fail.
- **Test:** `TestExtentIsMissingOnlyForAReadThatBeganAfterTheCatalogAnswered`.
- **Cost:** A missing extent is tried twice.
