# A symlink whose source was removed was replaced like any other

**Found by** an independent tester (a model).

**Symptom.** After `put --remove-source`, a new symlink of the same name left no `NAME.~VERSION~`.

**Cause.** Symlinks were removed without a receipt, so nothing marked them.

**Fix.** A symlink gets a receipt for its target, which protects it as an only copy. A commit with the same target keeps the mark.

**Test.** `TestRemovalRestsOnSavedContent`.

**Cost.** One catalog update for each removed symlink, in format 4.
