# An incremental tar omitted the files of a closed run

- **Found by:** an independent tester (a model).
- **Symptom:** The level after the close exited 0 without them.
- **Cause:** Their ctime stayed at their arrival.
- **Fix:** A directory records when a run's mark, or one with missing names, ended. That is the least ctime of its files in place.
- **Test:** `TestAPI/open-run`.
- **Cost:** The next level archives the directory's other files again.
