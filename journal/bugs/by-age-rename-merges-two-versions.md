# A rename under `--by-age` merged two versions

- **Found by:** an independent tester (a model).
- **Symptom:** `table.tmp/part-new` was renamed onto `table/part-old`. `put` and `get` exited 0 with both files.
- **Cause:** The merge relied on the declaration of unaccounted files, which `--by-age` skipped.
- **Fix:** Renames declare those files under `--by-age` too. Writes in place stay exempt.
- **Test:** `TestWatch/rename_by_age_does_not_mix_versions`.
- **Cost:** Such a rename needs `rm` and `uploads abort`, as it does without `--by-age`: wholly other names look like the part of another host.
