# A killed Python transfer of a pattern read as whole

- **Found by:** an independent tester (a model).
- **Symptom:** zarr and `cat` of a pattern returned a part, with no error.
- **Cause:** The batch declared no names.
- **Fix:** It declares each destination with its size. Its end withdraws what is left, of earlier attempts too.
- **Test:** `test_matches_that_a_failed_copy_has_not_saved_are_placeholders`.
- **Cost:** One more lookup of each source.
