# `put --remove-source` succeeded without files that a restore had lost

- **Found by:** an independent tester (a model).
- **Symptom:** Exit 0 with 100 files reported, of which 15 existed nowhere. A watch stopped saving its job.
- **Cause:** The new session took the absent root for a new one, which skipped the check of the files whose sources were removed. The retry after a restore had introduced this.
- **Fix:** No session after a removal takes that shortcut. After a restore, the lost names are declared as missing, the rest is saved, and the exit code is 6.
- **Test:** `TestPutFailsIfARestoreHasLostRemovedSources`.
- **Cost:** One lookup for each removed file after a restore; not measured.
