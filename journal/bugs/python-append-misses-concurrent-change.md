# A Python append missed a concurrent change

- **Found by:** an independent tester (a model).
- **Symptom:** The row was appended to a replacement, or became a new file.
- **Cause:** The agent first saw the path at `close`.
- **Fix:** `open` records the file's handle, and the agent requires it.
- **Test:** `test_change_during_an_append_is_stale`.
- **Cost:** One more request for each append, and a new argument that an older agent ignores. Not measured.
