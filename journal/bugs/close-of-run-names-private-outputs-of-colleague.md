# The close of a run named a colleague's private outputs

- **Found by:** an independent tester (a model).
- **Symptom:** A job that closed another user's run printed the name of an incomplete output in a directory of mode 0700.
- **Cause:** The closure listed every output that it kept, without a check of the caller's rights.
- **Fix:** It lists only the caller's own outputs, and those in a directory that the caller may list. It still counts the others.
- **Test:** `TestClosureOmitsNamesFromDirectoriesThatTheCallerMayNotList`.
- **Cost:** None.
