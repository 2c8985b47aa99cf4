# A pin could not be removed once its site was retired

- **Found by:** an independent tester (a model).
- **Symptom:** `trim --site` exited 3, because the site had no depot.
- **Cause:** The check for misspelt names left out forgotten depots.
- **Fix:** It includes them.
- **Test:** `TestSiteCanBeTrimmedAfterItsDepotsAreForgotten`.
- **Cost:** None.
