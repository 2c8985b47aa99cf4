# A direct allocation kept the trash from being purged

- **Found by:** an independent tester (a model).
- **Symptom:** A drain stalled, and a repair waited for W/2, although a purge would have made room.
- **Cause:** The placement model counted all unlisted bytes as free, but those without a tag are never freed. No release had this bug.
- **Fix:** The search for unlisted allocations measures those without a tag, and the model counts them as used until the next search is due.
- **Test:** `TestDrainPurgesTrashIfADirectAllocationTakesTheFreeSpace`.
- **Cost:** Each search reads the depot's index once more. A direct allocation that is made after a search counts only from the next, up to W/4 later.
