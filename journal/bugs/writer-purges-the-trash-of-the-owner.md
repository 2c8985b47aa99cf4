# A writer destroyed the owner's overwritten version

- **Found by:** an independent tester (a model).
- **Symptom:** The writer restored it into a directory of his own, and purged it there.
- **Cause:** The remover could restore to any path.
- **Fix:** A user who could not have removed the file restores it only into its directory, with unchanged protection.
- **Test:** `TestWriterTakesNoOverwrittenFileOutOfItsDirectory`. The namespace model has the new rule.
- **Cost:** The owner must make other restores.
