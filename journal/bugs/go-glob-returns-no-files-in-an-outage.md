# fs.Glob returned no files in an outage

- **Found by:** an independent tester (a model).
- **Symptom:** No match and no error.
- **Cause:** The generic `fs.Glob` ignores every error.
- **Fix:** `Client.FS` implements `Glob`, which ignores only absent and private paths.
- **Test:** `TestGlobIgnoresOnlyAbsentPaths`.
- **Cost:** None.
