# A Python finalizer could not save its own file

- **Found by:** an independent tester (a model).
- **Symptom:** A file that a `__del__` method opened, wrote and closed was saved only as `.NAME.~unclosed-ID~`.
- **Cause:** Any `__del__` frame on the stack counted as the finalizer of its owner.
- **Fix:** The frame that was on the stack at the open does not count.
- **Test:** `test_finalizer_saves_a_file_that_it_has_opened`.
- **Cost:** A walk of the stack at each open for writing.
