# A copy that runs during `trim --site` is listed there afterwards

- **Found by:** an independent tester (a model).
- **Symptom:** `trim --site` exited 0 while an `augment` to that site was copying. `stat` then listed replicas there, for about 0.1 s until they were trimmed again. Nothing is lost.
- **Cause:** `trim` waits only for listed replicas, and the catalog lists a copy without regard to the file's excluded sites.
- **Fix:** None. The command would have to say which copies k does not need.
- **Rejected,** from reading the code: refusing a copy at an excluded site if k verified replicas are listed. The catalog does not know which depots are down, so that would refuse the repairs that need such a site.
- **Test:** `TestCopyForAPinIsNotListedAfterATrimOfItsSite` is expected to fail.
