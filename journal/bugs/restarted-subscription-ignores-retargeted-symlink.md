# A subscription ignored a new target of its symlink

- **Found by:** an independent tester (a model).
- **Symptom:** `subscribe /runs/latest` kept following the first target, also after a restart, without a notice.
- **Cause:** The stored `resolved_root` was never resolved again.
- **Fix:** It is, every five seconds once the former target has been delivered. A new target is announced in a notice, and treated as a successor of REMOTE.
- **Test:** `TestSubscriberFollowsARetargetedSymlink`.
- **Cost:** Those lookups, only if REMOTE has a symlink.
