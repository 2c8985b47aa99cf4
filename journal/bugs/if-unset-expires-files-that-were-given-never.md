# `--if-unset` expired files that were given `never`

- **Found by:** an independent tester (a model).
- **Symptom:** After a plain `put` of such a file, `policy set --if-unset` gave it a retention.
- **Cause:** `never` was inferred from the order of two revisions, which every save resets. No release had this bug.
- **Fix:** The content has a flag, which successors inherit and only a retention clears.
- **Test:** `TestNeverOutlastsASaveWithoutARetention`.
- **Cost:** A `never` that an earlier release has set has no flag, and must be repeated.
