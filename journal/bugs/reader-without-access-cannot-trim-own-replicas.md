# A reader without access could not trim their replicas

- **Found by:** a model, from reading the code.
- **Symptom:** After the owner's `chmod`, `trim` exited 1, and the reader stayed charged.
- **Cause:** A change of policy needed read access to every file.
- **Fix:** A trim without a count or sites also covers the unreadable files to which its caller has added replicas. It enters an unreadable directory only if the summary charges the caller for data there.
- **Test:** `testTrimAfterLossOfAccess`.
- **Cost:** The trim does not wait for those files.
