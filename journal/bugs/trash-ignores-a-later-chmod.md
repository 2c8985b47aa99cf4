# The trash ignored a later chmod

- **Found by:** an independent tester (a model).
- **Symptom:** An excluded user restored and read a colleague's file.
- **Cause:** Only the ancestors as of the removal were checked.
- **Fix:** Live ancestors count too, unless another user has taken their path. They also restrict what is restored elsewhere. A [later fix](trash-ignores-a-chmod-of-a-moved-directory.md) covers those that were moved away.
- **Test:** `TestTrashHonoursALaterChmod`.
- **Cost:** Cached lookups per item. Not measured.
