# The trash ignored a later chmod

- **Found by:** an independent tester (a model).
- **Symptom:** An excluded user restored and read a colleague's file.
- **Cause:** Only the ancestors as of the removal were checked.
- **Fix:** Live ancestors count too, unless another user has taken their path. They also restrict what is restored elsewhere. One that was closed and then moved away does not count.
- **Test:** `TestTrashHonoursALaterChmod`.
- **Cost:** Cached lookups per item. Not measured.
