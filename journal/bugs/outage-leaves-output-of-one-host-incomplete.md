# An outage left one host's output incomplete

- **Found by:** an independent tester (a model) of a fix, before any release.
- **Symptom:** If the job began during an outage, or another host created any directory in it, an output that only one host wrote was never published.
- **Cause:** The listings that stand in for scans began only after the first scan, and entered no new directory.
- **Fix:** They begin with the process, and descend into every directory that is no output.
- **Test:** `TestListingsBeginBeforeTheFirstScanAndEnterNewDirectories`.
- **Cost:** A part lists its directories once more at its start.
