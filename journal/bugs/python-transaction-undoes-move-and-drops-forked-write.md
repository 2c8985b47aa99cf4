# A transaction undid a move, and dropped a forked child's write

- **Found by:** an independent tester (a model).
- **Symptom:** The commit wrote a draft over a file that `mv` had put there later. A worker's `pipe` returned and was never saved.
- **Cause:** `mv` superseded no deferred write, and a child inherited a transaction that nobody commits.
- **Fix:** `mv` drops the deferred writes whose paths it has changed. A transaction belongs to one process.
- **Test:** `test_commit_does_not_undo_a_later_move`, `test_forked_child_writes_outside_the_transaction`.
- **Cost:** Two requests for each deferred file below the destination of a move. Not measured.
