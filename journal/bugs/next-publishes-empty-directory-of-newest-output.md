# `next` published the empty directory of the newest output

**Found by:** an independent tester (a model).

**Symptom:** A job created the directories of `chk2`, and paused or crashed. The empty `chk2` was published, and `chk1` was not.

**Cause:** Groups were ordered by their newest file, so one without a file preceded every other.

**Fix:** A successor needs a higher counter, and a group without a file has the time of its directory (`successors.go`).

**Test:** `TestSignalsCompleteOutputs`.

**Cost:** None.
