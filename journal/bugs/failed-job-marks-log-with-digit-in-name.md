# A failed job marked its logs and inputs as half written

- **Found by:** an independent tester (a model).
- **Symptom:** `get` of `sedov_3d.dat` exited 6, which ended the guide's job chain, and `inputs.3d` kept the run unfinished.
- **Cause:** The marks of file outputs covered every name with a digit, and a series of one never finishes.
- **Fix:** The only file of a series is marked only if its number looks like a counter and it is no log. The guide's recipe fetches logs with `--partial`.
- **Test:** `TestMarksOfUnsavedParts/logs_and_inputs_get_no_mark`.
- **Cost:** A job's only output with a name like `chk1.dat` gets no mark of its own. The run still stays unfinished after the failure.
