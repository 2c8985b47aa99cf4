# A Python close after `__enter__` saved nothing

- **Found by:** an independent tester (a model).
- **Symptom:** A clean `close()` returned and saved nothing until `__exit__`, which `ZipFileSystem` calls only in its finalizer.
- **Cause:** The fix of `python-failed-with-block-publishes-part` deferred every close.
- **Fix:** An explicit `close()` publishes at once, and an explicit `__enter__()` begins no block. A commit in the exit handler was rejected: `close()` would still return before the save.
- **Test:** `test_explicit_close_inside_the_block_publishes_at_once`, `test_explicit_enter_does_not_defer_the_close_by_a_wrapper`, `test_exit_after_the_close_by_a_wrapper_keeps_the_bytes`.
- **Cost:** It reads the bytecode of the caller, because a wrapper in C has no frame. An indirect close inside a block, as by `ExitStack.callback`, publishes at the end of the block.
