# A follower that reached only the writer's site waited for its timeout

- **Found by:** an independent tester (a model) of a fix, before any release.
- **Symptom:** It ended a whole `--timeout` after the `put`.
- **Cause:** Since [followers leave the writer's link alone](followers-make-put-fail-on-slow-uplink.md), its prefetch waited for the other sites, and the delivery for the prefetch.
- **Fix:** An unlisted range fails after 5 s without progress, and the listed one is then fetched.
- **Test:** `TestUnlistedRangeFailsSoonIfOnlyAnAvoidedSiteAnswers`.
- **Cost:** On a very slow uplink, some prefetches are dropped and repeated after the registration.
