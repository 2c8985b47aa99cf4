# A failed retirement mixed two trees

- **Found by:** an independent tester (a model).
- **Symptom:** A subdirectory of mode 555 stayed in place when REMOTE was replaced, and got the successor's files.
- **Cause:** A directory must be writable to get another parent, and the feed forgot the vacancy although the move had failed.
- **Fix:** The directory is writable during the rename. After any failure a subscription keeps the vacancy and postpones what is below it, and a follower exits 1.
- **Test:** `TestRetiredRootIncludesAReadOnlyDirectory`, which shows the bug only when not run as root, and `TestFailedRetirementPostponesOnlyTheSuccessor`.
- **Cost:** The successor waits until the old copy can be moved.
