# A library's finalizer published a part of a Python file

- **Found by:** an independent tester (a model).
- **Symptom:** A dropped `ParquetWriter` or `zip://` chain replaced the old file after a handled exception.
- **Cause:** Its `__del__` calls `close`, which counted as a clean close.
- **Fix:** A `close` with a `__del__` frame on the stack counts as unclosed. An archive's finalizer is its only commit, so it publishes unless a member was written during an exception.
- **Test:** `test_close_by_a_finalizer_of_a_library_keeps_the_previous_file`.
- **Cost:** One walk of the stack for each `close` outside a `with` block. A C++ destructor outside such a block still publishes.
