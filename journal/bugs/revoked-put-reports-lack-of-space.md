# A revoked `put` reported a lack of space

- **Found by:** an independent tester (a model).
- **Symptom:** If a login was revoked during a large extent, `put` waited for `--timeout` and exited 4 with "too few sites have a reachable depot with free space".
- **Cause:** Only the depots' refusals were seen, and they count as an outage. The heartbeat, which the managers refuse too, ignored its error.
- **Fix:** A heartbeat that is refused as unauthenticated ends the upload with that error.
- **Test:** `TestUploadsBesideOtherUsersAndJobs/revoked_put_says_so`.
- **Cost:** None.
