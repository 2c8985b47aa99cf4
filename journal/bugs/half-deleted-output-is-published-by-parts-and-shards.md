# Parts, shards and a third job published a half-deleted output

- **Found by:** an independent tester (a model).
- **Symptom:** An unpublished output lost a staged file while no watch ran, and a later job published the rest.
- **Cause:** The source was compared only with this attempt's staged version. Parts and shards get a new one, and the close of a run renames it.
- **Fix:** `mustWithhold` compares it with every staged version and every `.NAME.~incomplete~`. In a version that may have other parts' files, a lacking entry counts only if a source directory has changed since this part's files arrived there.
- **Test:** `TestDoubtfulOutputsStayIncomplete`.
- **Cost:** A listing of those versions for each output from before the watch whose last change was to a directory, every 2 s while it is withheld. The test for merged parts compares a host's clock with a manager's. Kept versions of names over 127 bytes are not compared.
