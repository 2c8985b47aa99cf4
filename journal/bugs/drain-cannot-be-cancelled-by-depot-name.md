# A drain could not be cancelled by the depot's name

- **Found by:** an independent tester (a model).
- **Symptom:** `drain --cancel NAME` exited 1 after a drain by site or ID.
- **Cause:** Every selection by name counted as the depot's own retirement. No release had this bug.
- **Fix:** It is a retirement only if the depot itself has asked for it.
- **Test:** `TestAdminsDrainByNameIsNoRetirement`.
- **Cost:** A retirement and an admin's drain by name each have a task.
