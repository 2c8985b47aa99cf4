# A resumed `get` left its root with the wrong attributes

- **Found by:** an independent tester (a model).
- **Symptom:** The root had the current time, and after SIGKILL mode 755 instead of 775.
- **Cause:** The second run took the root for a directory of the user.
- **Fix:** A new root has a hidden marker until it gets its attributes. A root with the marker, or with exactly the saved mode and time, counts as the download's.
- **Test:** `TestResumedGetSetsTheAttributesOfTheRootThatItCreated`.
- **Cost:** One empty file during a download.
