# Two followers in one directory failed on an output

- **Found by:** an independent tester (a model).
- **Symptom:** One or both exited 1 with "directory not empty" or "no such file or directory".
- **Cause:** Each checked and renamed the same names without coordination.
- **Fix:** A follower locks the old and the new copy while it replaces one by the other, discards its own if the present one is identical, and repeats the step after a lost race.
- **Test:** `TestConcurrentFollowersPublishTheSameOutputs`.
- **Cost:** A program that holds a lock on the copy's directory delays its replacement by 10 s. Without locks, a lost race can leave a duplicate in `NAME.~VERSION~`.
