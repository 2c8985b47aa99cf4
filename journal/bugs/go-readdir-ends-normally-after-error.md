# `ReadDir` ended normally after an error

- **Found by:** an independent tester (a model).
- **Symptom:** A retry returned `io.EOF` with 0 of 5 entries.
- **Cause:** The iterator had ended with its error.
- **Fix:** The directory keeps the error.
- **Test:** `TestReadDirKeepsFailingAfterAnError`.
- **Cost:** None.
