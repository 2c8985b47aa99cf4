# A manager exited when it had no free file descriptor

- **Found by:** an independent tester (a model).
- **Symptom:** While every `openat` returned `EMFILE`, a manager exited.
- **Cause:** A failed create counted as a storage fault, and the restart could not open its configuration.
- **Fix:** An open in the data directory is repeated for up to a minute.
- **Test:** `TestOpensOutlastABriefShortageOfDescriptors`. It was not repeated on a running manager.
- **Cost:** A longer shortage still ends the manager.
