# A retirement that had ended drained the depot again after a restore

- **Found by:** an independent tester (a model).
- **Symptom:** After `drain --cancel` or a new disk, a restore made the depot retire itself.
- **Cause:** Only `depot retire --cancel` removed the file `retiring`.
- **Fix:** The file has the epoch of the retirement. The depot checks every 5 s, removes the file if the retirement has ended in that epoch, and repeats the request only in a later one.
- **Test:** `TestRestoreAtANewAddressRepeatsNoCancelledRetirement`.
- **Cost:** One request every 5 s from a retiring depot. A depot that has made no check between the cancellation and the restore still repeats it.
