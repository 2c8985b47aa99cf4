# A failed `pickle.dump(value, fs.open(...))` saved a part of its file

- **Found by:** an independent tester (a model).
- **Symptom:** A truncated pickle replaced the good file.
- **Cause:** A C function releases its argument before its exception is visible to a finalizer or to `sys.monitoring`.
- **Fix:** A finalizer that runs during a call in whose arguments the file was opened defers the decision. The caller's next instruction saves the file, and an exception discards it. The source positions of the two instructions show that relation, so a file that a callback of `map` has written is saved at once.
- **Test:** The four tests with `builtin` in their names in `test_abandoned_writers.py`.
- **Cost:** Such a finalizer disassembles its caller, and enables instruction events for one instruction. Not measured. Python 3.11 and `-X no_debug_ranges` behave as before.
