# `chown -R` missed the new files of a staged version

- **Found by:** an independent tester (a model).
- **Symptom:** A file that only the staged version had was published with the former group.
- **Cause:** A recursive `chmod` or `chown` reached a staged entry only through its published counterpart.
- **Fix:** It first walks the staged versions of its root, in batches, and changes the entries without a counterpart. A `chmod` still opens only what a `chmod` had closed.
- **Test:** `TestRecursiveChmodAndChownReachStagedFilesThatThePublishedVersionLacks`.
- **Cost:** One lookup for each staged entry.
