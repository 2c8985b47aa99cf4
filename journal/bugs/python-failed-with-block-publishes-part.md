# A failed with block published its part

- **Found by:** an independent tester (a model).
- **Symptom:** If a wrapper closed the file inside `with fs.open(...)`, a later exception did not keep the old file.
- **Cause:** `close` did not know that a block was open.
- **Fix:** Inside the block, only an explicit `close()` commits.
- **Test:** `test_end_of_the_block_decides_after_a_wrapper_has_closed_the_file`.
- **Cost:** A wrapper's own `with` block inside it publishes only at the end of the outer one.
