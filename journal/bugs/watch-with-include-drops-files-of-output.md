# A watch with `--include` drops files of an output

- **Found by:** an independent tester (a model).
- **Symptom:** One new image replaced the whole output.
- **Cause:** Only a plain `put` checked its patterns.
- **Fix:** A signal declares nothing if the patterns leave out a published file. See [the publication check](../publication-check.md).
- **Test:** `TestPublicationCheck/watch_with_a_pattern`.
- **Cost:** A watch with patterns lists an output that it replaces.
