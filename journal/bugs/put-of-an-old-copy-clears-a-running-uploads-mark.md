# A put of an old copy cleared a running upload's mark

**Found by:** an independent tester (a model).

**Symptom:** A `put` that sent nothing confirmed the names of a slow one, which was later interrupted. `get` exited 0 with nine old files and one new one.

**Cause:** A commit never marked its directory again.

**Fix:** A commit says that its name was declared. If that is no longer missing, the catalog opens the upload's marks so that only the same source closes them. Ignoring confirmations for active uploads was rejected: a killed upload looks active for 10 s, and a suspended one does not.

**Test:** `TestCommitOfAConfirmedNameReopensItsTree`.

**Cost:** If one of two overlapping puts of a tree is then interrupted, it must be repeated or aborted. New: `FileCommit.is_declared`.
