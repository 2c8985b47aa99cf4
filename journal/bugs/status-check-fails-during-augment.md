# `status --check` failed on a healthy cluster during a large augment

- **Found by:** a model, from the journal's open items.
- **Symptom:** Exit 1, because the extents were still being counted.
- **Cause:** It took the first answer, which covers 8,192 extents.
- **Fix:** It waits up to `--timeout` for the count, unless that has found damage already.
- **Test:** `TestCountedStatusWaitsForAPartialCountWithoutDamage`.
- **Cost:** It takes as long as the count.
