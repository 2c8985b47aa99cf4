# A failed start of the agent read as an absent file

- **Found by:** an independent tester (a model).
- **Symptom:** zarr returned zeros after the agent was killed and `$TMPDIR` removed.
- **Cause:** The ENOENT of the agent's log file reached callers unchanged.
- **Fix:** The log is in `/tmp`, like the socket. Every failure to connect is EIO, and so is a missing program.
- **Test:** `test_agent_starts_without_tmpdir`, `test_failed_agent_start_is_not_an_absent_path`.
- **Cost:** A missing program is no longer `FileNotFoundError`.
