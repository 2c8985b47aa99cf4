# A restore was refused just after the managers restarted

- **Found by:** a model, from the journal's open items.
- **Symptom:** `trash restore` exited 4 in an empty pool, in 5 of 5 tries. After the fix, in 0 of 5.
- **Cause:** A depot that a new manager has not heard from adds no space.
- **Fix:** The manager answers as unavailable until each depot has reported or timed out, as it does for `augment`, and the client retries.
- **Test:** `TestRestoreIsRetriedUntilDepotsHaveReported`.
- **Cost:** Such a restore took about 1 s longer than its refusal. With a depot down, it waits for the silence timeout.
