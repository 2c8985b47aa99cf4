# A retirement that had ended drained the depot again after a restore

- **Found by:** an independent tester (a model).
- **Symptom:** After `drain --cancel` or a new disk, a restore made the depot retire itself.
- **Cause:** Only `depot retire --cancel` removed the file `retiring`.
- **Fix:** The file has the revision of the request. The depot checks every 5 s. It repeats the request only if a restore or recovery has discarded that revision, and removes the file once the retirement has ended.
- **Test:** `TestRestoreAtANewAddressRepeatsNoCancelledRetirement`.
- **Cost:** One request every 5 s from a retiring depot.
