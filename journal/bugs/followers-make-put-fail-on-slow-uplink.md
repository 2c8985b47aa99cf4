# Followers made a `put` fail on a slow uplink

- **Found by:** an independent tester (a model).
- **Symptom:** With 19 followers and an uplink of 10 Mbit/s, a `put` of 32 MiB exited 4 after about 100 s. Alone it took 35 s.
- **Cause:** A follower's request waited at a replica that was still filling, became late, and moved to the writer's site. That starved the pulls, so more requests became late.
- **Fix:** An unlisted extent is never read from an avoided site, by a follower or by its cache, unless no other site has it. A listed one still is, as a last resort.
- **Test:** `TestLateRequestForAnUnlistedExtentDoesNotMoveToAnAvoidedSite`.
- **Cost:** A follower that reaches only the writer's site gets an extent after its registration, not before.
