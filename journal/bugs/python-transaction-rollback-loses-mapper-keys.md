# A rollback did not restore a mapper's keys

- **Found by:** an independent tester (a model).
- **Symptom:** Removals and zarr's writes stayed after a rollback. A commit undid a later `rm` or `put` of a file that `pipe` had written.
- **Cause:** Only `open` and `pipe` are deferred, and zarr uses an instance of its own.
- **Fix:** `rm`, `put` and `copy` drop the deferred writes that they supersede.
- **Test:** `test_transactions.py`, and an expected failure in `test_known_bugs.py`.
- **Cost:** None.
- **Second fix:** A rollback restores each removal from the trash, newest first, and raises if it cannot. So does a failed commit. A tester found that it mixed a tree with its successor, so nothing returns to a directory in which a write has taken effect. Deferring removals was rejected: they would delete what a later `put` or `mv` has saved. A removal in a transaction takes one more request; not measured.
- **Still open:** zarr builds its own instance from the options, and writes from its own thread. `test_rollback_discards_the_writes_of_zarr` is expected to fail.
- **Failed attempt:** A context variable does reach zarr's thread, and deferring its writes made the rollback right. But zarr reads a chunk before it changes a part of it, and no read sees a deferred write: after `a[0] = 1; a[1] = 2` the commit saved `[0, 2]`. A fix needs reads and listings that see the transaction.
