# Success during a slow deletion finished a partial output

**Found by:** an independent tester (a model).

**Symptom:** The run succeeded while a partly saved output was being deleted. That output read as whole.

**Cause:** Its unsaved files counted as temporary while other files remained.

**Fix:** Once both unsaved and saved files have vanished, their `./NAME` declarations stay until the next write to the output. Keeping them for every deleted saved file was rejected: pruning old checkpoints would fail the run. If only unsaved files are gone at the end, they cannot be told from temporary ones.

**Test:** `TestWatch/success_during_slow_deletion`.

**Cost:** A job that ends by deleting both kinds of file from an open output needs `uploads abort`.
