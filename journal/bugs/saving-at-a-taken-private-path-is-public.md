# What was saved at a taken private path was public

- **Found by:** an independent tester (a model).
- **Symptom:** Through the gateway, after the other user's removal, or through that user's symlink.
- **Cause:** The rule was evaluated only for an upload's root, a later tombstone replaced the private one, and clients resolve symlinks.
- **Fix:** It is evaluated for each saved entry, a path keeps earlier tombstones, and an excluded user's symlink at that path is refused. A [later fix](symlink-inside-a-taken-private-path-redirects-saves.md) covers symlinks below it.
- **Test:** `TestSavingAtATakenPrivatePathStaysPrivate`, `TestPrivateSubdirectoryIsRecreatedPrivate`.
- **Cost:** Lookups per command for other users' ancestors. Not measured.
