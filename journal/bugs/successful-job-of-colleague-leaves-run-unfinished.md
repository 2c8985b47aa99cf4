# A colleague's successful job left the run unfinished

**Found by:** an independent tester (a model).

**Symptom:** One member's job failed in a group's directory, and another's succeeded. That watch and every `get` exited 6, and neither of the commands in the message helped.

**Cause:** The close of a run skipped the marks of other users.

**Fix:** It also closes another user's run at the same root if that has the same selection and was silent since before this upload began, and the root is writable and not sticky.

**Test:** `TestSuccessClosesTheRunOfAnotherUserOnlyIfItHasContinuedIt`.

**Cost:** Two members who save unrelated jobs into one such directory close each other's failed runs, as two jobs of one user do.
