# A rollback did not restore a mapper's keys

- **Found by:** an independent tester (a model).
- **Symptom:** Removals and zarr's writes stayed after a rollback. A commit undid a later `rm` or `put` of a file that `pipe` had written.
- **Cause:** Only `open` and `pipe` are deferred, and zarr uses an instance of its own.
- **Fix:** `rm`, `put` and `copy` drop the deferred writes that they supersede.
- **Test:** `test_transactions.py`, with one expected failure.
- **Cost:** None.
- **Still open:** Removals and zarr's writes are immediate, as in fsspec's other file systems; the old files are in the trash. A deferred removal would delete what a later `put` or `mv` has saved, and a mapper's `clear` hides a refusal. A deferred write still replaces a file that is later moved to its path.
