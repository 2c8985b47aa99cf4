# A half-deleted output is published

- **Found by:** an independent tester (a model).
- **Symptom:** A job was killed while it deleted an unpublished checkpoint, and the rest was published.
- **Cause:** `next` ignored a lost file, and a restarted watch knew of none.
- **Fix:** `next` tests for one. A new watch leaves an output incomplete if more of it is staged, and its last change was to a directory. See [the publication check](../publication-check.md).
- **Test:** `TestPublicationCheck/half-deleted_output`, `TestSignalsCompleteOutputs`.
- **Cost:** An output whose writer ends by deleting a staged file stays incomplete if its watch dies before the seal.
