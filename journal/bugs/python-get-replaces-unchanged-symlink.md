# Python's `get` replaced an unchanged symlink

- **Found by:** an independent tester (a model).
- **Symptom:** It replaced the downloaded `latest -> step1` by a directory, at which the next `depotfs get` failed. A `get` of `latest/data` raised `FileExistsError`.
- **Cause:** A regression of [the fix for downloaded symlinks](python-get-writes-through-downloaded-symlink.md), which never compared the symlink with the remote entry.
- **Fix:** It follows a relative symlink that equals the remote one, if the target is within the destination or the symlink's directory, and is reached through no other symlink.
- **Test:** `test_get_follows_an_unchanged_symlink_within_the_copy`.
- **Cost:** One request for each file below a downloaded symlink. Not measured.
- **Variant:** A symlink whose remote target had changed was still replaced. If the same `get` downloads the target, the symlink now gets that target, and nothing is written through it. `test_get_keeps_a_retargeted_symlink_a_symlink` shows it.
- **Still open:** A changed symlink whose target is not downloaded, or one that leads out of the destination, is replaced by a copy of its remote target, and `depotfs get` then fails at that directory. Following it would overwrite other files. `test_get_of_only_a_retargeted_symlink_keeps_it_a_symlink` is expected to fail.
