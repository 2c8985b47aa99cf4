# A refused recovery started later, and replaced the newer catalog

- **Found by:** an independent tester (a model).
- **Symptom:** A first start was refused for a more recent log. A supervisor started the manager again while the others were stopped, or the operator repeated `manager recover`. It then replaced the newer catalog without `--force`.
- **Cause:** The refusal was not stored. A repeated recovery compared the other logs with the new epoch of the first one.
- **Fix:** `rebuild.json` stores the refusal, which every later start and every rebuild without `--force` repeats. A repeated recovery keeps the stored position and compares with it.
- **Test:** `TestUnstartedRebuildReplacesNoCatalogOfARestartedMajority`.
- **Cost:** After a refusal, the manager needs `--force` or must join again, even if the better copy is then lost.
