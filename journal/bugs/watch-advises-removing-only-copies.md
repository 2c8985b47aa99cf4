# A watch's advice called another host's only copies stale

- **Found by:** an independent tester (a model).
- **Symptom:** Two hosts shared a `Header` under `--remove-source`. A restarted watch named the other host's files, and advised removing the stale ones.
- **Cause:** The message did not say that the files may be another host's part, which no upload can tell from an earlier version.
- **Fix:** It says so, and advises keeping all files except those that the user knows to be of an earlier version.
- **Test:** `TestUploadsBesideOtherUsersAndJobs/advice_keeps_the_only_copies_of_another_host`.
- **Cost:** None. The output still stays unfinished until it is accepted.
