# A documented upgrade step failed on the first release

- **Found by:** an independent tester (a model).
- **Symptom:** `refresh /` exited 1, so an operator would stop the managers without it.
- **Cause:** The steps installed the new binary first, and that refuses managers of the first release.
- **Fix:** The binary is installed after the refresh.
- **Test:** None; only the order of the documented steps changed.
- **Cost:** None.
