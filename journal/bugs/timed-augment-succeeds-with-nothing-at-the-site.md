# `augment --for` succeeded with nothing at the site

- **Found by:** an independent tester (a model).
- **Symptom:** After a `trim --site` or `rm -r` during its copy, it exited 0 with 0 of 16 files there.
- **Cause:** The tasks of rules skipped the checks for a removed root and for an overridden change.
- **Fix:** Both apply to the task of a timed augment.
- **Test:** `TestTimedAugmentFailsIfItsTreeIsRemovedOrTrimmed`.
- **Cost:** None. A file that is replaced during the copy counts as a later one, and is not pinned.
