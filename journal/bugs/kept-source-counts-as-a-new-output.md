# A watch did not retry the removal of a file that had been locked

- **Found by:** `TestSources/removal_after_a_lock`.
- **Symptom:** The finished output stayed after its lock had ended.
- **Cause:** A scan missed the file while the removal had hidden it. Once it was put back, it counted as the newest output of its series.
- **Fix:** A scan takes a file for gone only if it has neither its own name nor its hidden one.
- **Test:** `TestHiddenFileIsGoneOnlyOnceItIsUnlinked`, and `TestSources/removal_after_a_lock` on a real mount.
- **Cost:** Two more `lstat` calls for each file that vanishes; not measured.
