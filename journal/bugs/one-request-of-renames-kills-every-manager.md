# One request of renames killed or stalled every manager

- **Found by:** an independent tester (a model).
- **Symptom:** One SaveFiles request with 100 renames of a large directory made all three managers run out of memory, and again at each start. With 60,000 renames, the catalog stopped instead (`one-request-of-renames-stops-the-catalog`).
- **Cause:** Each update had bounds on the entries that it scans and the tombstones that it writes, but the command had none. A committed command is replayed.
- **Fix:** `catalog/worklimit.go` counts every row that a command reads or writes, and the bytes of its writes, changes and results. A user's command over either limit is rejected whole. Counting in the row layer covers every operation. The managers' own commands cannot be rejected, so the collection of purged marks and the expiry of uploads now stop at an eighth of the limits and continue in the next command.
- **Test:** `catalog/worklimit_test.go`.
- **Cost:** The counts are part of command format 4. A removal that must check more than about 4 million entries of other users has to be split. A tick ends a superseded upload that has over about 32,000 marks without clearing them, so its tree stays unfinished until the next `put`. An entry of format 3 that is already in a log still has no limit. The time of the counting is not measured.
