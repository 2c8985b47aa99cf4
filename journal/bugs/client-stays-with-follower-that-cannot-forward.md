# A client stayed with a follower that could not forward

- **Found by:** an independent tester (a model).
- **Symptom:** Large packets from one follower's site were dropped, and that site's clients exited 7 beside four healthy managers.
- **Cause:** The readiness probe is a small read, which still passed.
- **Fix:** That of [the MTU black hole](leader-behind-mtu-black-hole-stops-catalog.md).
- **Test:** `TestFollowerThatCannotForwardProposalsIsUnavailable`.
- **Cost:** None beyond that fix.
