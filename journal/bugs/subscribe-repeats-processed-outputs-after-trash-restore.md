# A subscription repeated processed outputs after a restore from the trash

- **Found by:** an independent tester (a model).
- **Symptom:** After `rm -r` of a run and its restore, outputs that `--exec` had processed and deleted were delivered and processed again.
- **Cause:** The restored directory looks like a successor, and the retirement of its copy dropped all records below it.
- **Fix:** The records of the outputs that the user has deleted stay, so the same contents are not delivered again.
- **Test:** `TestSubscriberRepeatsNoDeletedOutputOfADirectoryThatReturns`.
- **Cost:** One `stat` for each record of a replaced directory. An output whose copy still exists moves aside with its directory, so it is still downloaded and processed again: the feed has no identity of a directory.
