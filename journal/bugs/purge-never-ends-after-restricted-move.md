# A purge never ended after a move had restricted a mode

- **Found by:** an independent tester (a model).
- **Symptom:** After `chmod 64`, `mv` out of a private directory and its purge, an idle cluster appended 1,200 log entries a second, also after restarts.
- **Cause:** The move refunded the row with its new mode, which encodes 2 bytes shorter. The remainder kept the summary of the purged trees from becoming empty.
- **Fix:** `relinkEntry` refunds the stored row, for every caller. The collector now goes by the count of entries, which also ends the loop in a catalog that has such a remainder.
- **Test:** `TestPurgeEndsAfterAMoveHasRestrictedAMode`.
- **Cost:** One more lookup for each moved entry (not measured). Earlier remainders of a few bytes stay in their summaries.
