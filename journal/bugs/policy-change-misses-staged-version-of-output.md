# A change of policy missed the staged version of an output

- **Found by:** an independent tester (a model).
- **Symptom:** After `policy set --replicas 4` or `augment` of a published output, its staged successor was published with 3 replicas.
- **Cause:** A file inherited only when it was staged.
- **Fix:** A task raises the version of an output that it changes, so `compareVersions` visits the files, and each inherits a policy that is newer than its own.
- **Test:** `TestStagedVersionInheritsALaterChangeOfPolicy`.
- **Cost:** Such a publication reads each file's two records. As with `mv`, no count is lowered, and repair adds the replicas after the publication.
