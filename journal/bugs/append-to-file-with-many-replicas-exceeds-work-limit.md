# A grown file with very many replicas could not be saved

- **Found by:** an independent tester (a model).
- **Symptom:** Every `put` of a file of 125,000 extents at 14 sites that had grown exited 1 with the catalog's work limit.
- **Cause:** The prefix was bounded in extents, but moving it writes two rows for each replica. The new work limit rejected the whole command, so the client did not fall back to sending the file.
- **Fix:** `checkPrefix` rejects that one file if the move would take the command beyond 7/8 of the limit. The client then sends all of it.
- **Test:** `TestPrefixBeyondTheWorkLimitRejectsOnlyItsFile`.
- **Cost:** A grown file with over about 1.3 million replicas is sent again whole. A concatenation of over about 1.7 million replicas has no such fallback, and is still rejected. Both figures are computed, not measured.
