# An older client listed the wrong damaged files

- **Found by:** an independent tester (a model).
- **Symptom:** `status --files` of the second release repeated its first page, and exited 0.
- **Cause:** Managers ignored its `offset` field.
- **Fix:** They refuse a nonzero offset.
- **Test:** `TestPagingOfDamagedFilesByOffsetIsRefused`.
- **Cost:** That client cannot list over 2,000 files.
