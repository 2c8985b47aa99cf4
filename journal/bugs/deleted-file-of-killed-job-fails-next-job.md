# A deleted file of a killed job failed the next job

- **Found by:** an independent tester (a model) of a fix, before any release.
- **Symptom:** A lock file or a renamed file kept the run unfinished if the job was killed within `--min-age` of its deletion, or if the next job deleted it.
- **Cause:** A watch withdrew a deleted name only after `--min-age`, and only if it had declared that itself.
- **Fix:** It withdraws a name once its directory has had no deletion for a second, also one that its first scan has found.
- **Test:** `TestEndOfAWatchHidesNothing`, "file of a killed job".
- **Cost:** A file that is deleted within about a second of a kill, or between two jobs, still leaves the run unfinished until `uploads abort`.
