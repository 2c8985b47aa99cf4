# A repeated `get` moved the user's files out of an unchanged output

- **Found by:** an independent tester (a model).
- **Symptom:** If it had anything to fetch, or read an export, the user's files in the copy moved to `NAME.~VERSION~`.
- **Cause:** A missing file counted as another version although the label named this one. A download with patterns set no label, and an export had no version.
- **Fix:** The label decides if there is one. A copy gets it as soon as it exists, and an export has `output_version`.
- **Test:** `TestCopyOfTheSameVersionKeepsItsOtherEntries`.
- **Cost:** One optional field in the portable format.
