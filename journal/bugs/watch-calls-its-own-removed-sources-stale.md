# A watch called the sources that it had removed stale

- **Found by:** an independent tester (a model).
- **Symptom:** A job added `plt0/slice.png` after the watch had removed `plt0/data`. The run exited 6, with the advice to remove that only copy.
- **Cause:** Every write to a finished output counted as a rewrite, whoever had deleted its files.
- **Fix:** It is an addition if this watch has emptied the output, the directory has the same inode and birth time, and no removed name is in use again. The message says that the files may have no other copy.
- **Test:** `TestWatch/addition_after_removal_finishes_the_run`, which also has a reused name and a recreated directory.
- **Cost:** One job that writes [dissimilar names](new-names-in-emptied-output-mix-two-versions.md) into the emptied directory, meaning another version, looks the same and gets both sets, as it would have on a disk without `--remove-source`. The receipts of an earlier job still do not count.
