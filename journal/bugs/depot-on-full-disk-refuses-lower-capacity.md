# A depot on a full disk refused a lower capacity

- **Found by:** an independent tester (a model).
- **Symptom:** `depot run --capacity` exited 1 with "no space left on device".
- **Cause:** Changed flags had to be stored in `node.json` before the start.
- **Fix:** If only limits have changed, the depot runs with them and retries the write every 10 s.
- **Test:** `TestOnlyChangedLimitsMayWaitForDiskSpace`, which covers the rule and the retry, but not the command.
- **Cost:** A restart without the flag before that write has succeeded uses the earlier limits.
