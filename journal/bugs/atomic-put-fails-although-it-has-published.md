# `put --atomic` failed although it had published

**Found by:** an independent tester (a model).

**Symptom:** A consumer moved the output between its publication and the close of the upload. `put` exited 6, so a producer that retries published it twice.

**Cause:** A move or removal aborted every upload whose root it took away.

**Fix:** It spares an upload without a run or shards whose root was published after that upload began.

**Test:** `TestMoveOfAPublishedRootEndsOnlyLaterUploads`.

**Cost:** None. Log entries of earlier formats abort as before.
