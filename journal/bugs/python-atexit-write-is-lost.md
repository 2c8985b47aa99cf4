# An unclosed Python file was not saved in an `atexit` handler or at the pdb prompt

- **Found by:** an independent tester (a model), as a regression of an unreleased fix.
- **Symptom:** `pickle.dump(value, fs.open(path, "wb"))` succeeded there, and the path kept its old content.
- **Cause:** [That fix](python-failed-builtin-saves-part-of-file.md) deferred the close to a `sys.monitoring` event. Python sends none inside a trace function, or after the package has removed its callbacks at exit.
- **Fix:** It is reverted: the finalizer saves the file at once.
- **Test:** `test_successful_builtin_saves_its_argument_without_monitoring_events`.
- **Cost:** The bug of the failed built-in is open again.
