# A host of a resubmitted job that stopped near the start was not awaited

- **Found by:** an independent tester (a model).
- **Symptom:** Two hosts resumed their uploads 0.5 s apart, and the first was killed 0.5 s later. The run read as whole without its parts.
- **Cause:** [A recent upload is awaited](host-that-stops-near-the-start-is-not-awaited.md), but its age counts from the first opening.
- **Fix:** The listing has the revision of the last opening. The watch compares it with the revision of `--min-age` less 1 s ago, which the change log knows.
- **Test:** `TestUploadsBesideOtherUsersAndJobs/resumed_host_is_awaited`.
- **Cost:** One request, if another upload is running when a watch starts. If a job is killed within `--min-age` of resuming its upload, and one with another source starts within 10 s, the run stays unfinished until a later `put`.
