# The trash was repaired before saved files, which then missed W

- **Found by:** an independent tester (a model).
- **Symptom:** After the loss of a site, 264 MiB of trash were copied and a saved file of 64 MiB was not.
- **Cause:** Tasks were ordered by replica count, size and age, and the trash is usually older.
- **Fix:** Among extents with the same number of replicas, the trash comes last.
- **Test:** `TestSavedFilesAreRepairedBeforeTheTrash`.
- **Cost:** A scan looks up each content's directory, through a cache (not measured). A last replica in the trash still precedes a saved extent that has two.
