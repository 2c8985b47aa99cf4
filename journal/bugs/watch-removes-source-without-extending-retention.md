# A watch removed a source without extending its retention

**Found by:** an independent tester (a model).

**Symptom:** With `--retention 30d --remove-source`, an output that was published already expired at its old time. A local `chmod` was lost in the same way.

**Cause:** A watch commits nothing of an output that equals the published one, and its last pass no longer has the source.

**Fix:** The remove stage commits the mode and the retention before it asks for a receipt. The last pass of a part commits them too.

**Test:** `TestEndOfAWatchHidesNothing/retention_and_mode`.

**Cost:** One commit for each such entry.
