# An overwrite cleared the mark of a half-written file too early

- **Found by:** a developer (a model).
- **Symptom:** A `put` of a directory overwrote a failed job's half-written file, which `trash restore` returned as whole. The half file also read as whole during that `put`, and after its kill.
- **Cause:** The `put` confirmed the file's open name with its first declarations, before the commit.
- **Fix:** If the content differs, it confirms that name after the commit. The trash record has taken the mark by then.
- **Test:** `TestMarksOfUnsavedParts/overwritten_file_keeps_its_mark`, `mark_outlasts_a_killed_overwrite`.
- **Cost:** Two more requests in a `put` that replaces a marked file. The new version has the mark until that `put` has sent all its files; after a kill, until it is repeated.
