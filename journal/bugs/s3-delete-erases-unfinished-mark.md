# An S3 deletion removed marks, uploads and permissions with a directory

- **Found by:** an independent tester (a model).
- **Symptom:** Deleting a directory's last key, or a key that did not exist, made an unfinished tree read as whole (also after `trash restore`), aborted a running `put`, or let a group's directory come back with mode 1777. The other scripts are `s3-delete-aborts-running-put`, `restored-unfinished-tree-reads-as-whole` and `s3-delete-opens-group-directory-to-everyone`.
- **Cause:** After every successful deletion the gateway purged each empty public directory above the key. A listing without markers shows an unfinished directory as empty, and a tombstone restores a public mode only for its owner.
- **Fix:** The gateway prunes only after it has removed something. Its removal carries two conditions that the catalog checks atomically: no mark or tree upload, and permissions that a later write would restore. DeleteBucket sends the first.
- **Test:** `delete-unfinished` and `delete-last-key` of `TestAPI` in `test/s3`.
- **Cost:** Two new fields of `RemoveRequest`. A kept directory stays visible as a common prefix, as does one whose gateway died between the deletion and the pruning.
