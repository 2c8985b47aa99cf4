# A group's quota refused the files of another group

- **Found by:** an independent tester (a model).
- **Symptom:** `put` of a tree exited 4, although its only new file went into a subdirectory of another group.
- **Cause:** The early check charged the whole reservation to the root's group.
- **Fix:** It is skipped if the tree has bytes of another group. Each commit still checks.
- **Test:** `TestGroupQuotaAdmitsAnUploadIntoATreeWithAnotherGroup`.
- **Cost:** Such an upload is refused only at its commits. A subdirectory of another group that has no bytes yet is not seen.
