# A file's excluded sites made its overwrite fail

- **Found by:** an independent tester (a model).
- **Symptom:** After `trim --site` and a `drain` of another site, `put` of that file exited 4 although k sites were usable.
- **Cause:** The new file inherits the exclusions, and only repair relaxed them.
- **Fix:** An upload that cannot reach k otherwise uses excluded sites too, after all others.
- **Test:** `TestExcludedSitesAreUsedOnlyToReachK`.
- **Cost:** During an outage, such a replica may be at an excluded site until the leader moves it.
