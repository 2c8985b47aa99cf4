# A rollback restored no removal after a write into a sibling tree

- **Found by:** an independent tester (a model).
- **Symptom:** After `put("/project/logs/2027/job.log")`, the rollback left `/project/results` in the trash, with a warning.
- **Cause:** A regression: every ancestor of a saved path counted as changed.
- **Fix:** A write below a sibling that existed at the first removal, and was not removed, does not change the parent. A new sibling still does, because it may be a dataset's new partition.
- **Test:** `test_rollback_ignores_a_write_into_an_existing_sibling`.
- **Cost:** One listing for each directory from which a transaction removes entries. Not measured.
