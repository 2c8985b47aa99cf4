# One unmatched include pattern saved nothing

**Found by:** an independent tester (a model).

**Symptom:** `put --include 'plt*' --include 'chk*'` of a run without a checkpoint exited 3 with no file saved.

**Cause:** The check of the patterns failed the plan before it was sent.

**Fix:** If any file is selected, the check follows the upload.

**Test:** `TestWatch/unmatched_include_saves_the_rest`.

**Cost:** None.
