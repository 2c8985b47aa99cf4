# `--from-now` skipped outputs that were saved after its start

- **Found by:** an independent tester (a model).
- **Symptom:** Started during an outage, it missed what was saved just after the managers had returned.
- **Cause:** It began at the revision of its first successful request.
- **Fix:** The start time is stored. If the first response takes over 2 s, the subscription asks for the revision of that age. If the change log is too short to tell, it says so. Retrying without a pause was rejected, since it only narrows the gap; so was the time of applying a command, which a replay falsifies.
- **Test:** `TestFromNowDeliversWhatIsSavedBeforeTheManagersAnswer`.
- **Cost:** Each catalog command carries its proposer's wall time. The boundary is off by the difference between the managers' clocks.
