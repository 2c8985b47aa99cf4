# `augment --for` succeeded with a part of a renamed tree

- **Found by:** an independent tester (a model).
- **Symptom:** It exited 0 with about 3,000 of 20,000 files pinned.
- **Cause:** A missing scan path counted as the end of the scan.
- **Fix:** Its task follows the root by ID, moves the rule with it, and repeats the walk after a move, as a plain augment does.
- **Test:** `TestTimedAugmentFollowsRenames`.
- **Cost:** It exits 6 if entries move during each of four walks.
