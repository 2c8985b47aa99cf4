# A restore took the group of a later directory

- **Found by:** an independent tester (a model).
- **Symptom:** The parent returned with a wider group, and the file as 600, so its own group could not read it.
- **Cause:** [A later tombstone supplied the group](restore-reopens-a-closed-directory.md), even a wider one.
- **Fix:** The narrower of the two groups is chosen.
- **Test:** `TestRestoreKeepsTheNarrowerGroup`.
- **Cost:** If neither group contains the other, the parent has none.
