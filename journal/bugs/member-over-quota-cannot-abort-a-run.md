# A member over quota could not abort a run

- **Found by:** an independent tester (a model).
- **Symptom:** `uploads abort` exited 4.
- **Cause:** It lengthens the names of unpublished outputs, and any growth was refused.
- **Fix:** An abort is exempt from the quota.
- **Test:** `TestUserOverQuotaCanAbortARun`.
- **Cost:** Usage can rise by a few bytes for each staged output.
