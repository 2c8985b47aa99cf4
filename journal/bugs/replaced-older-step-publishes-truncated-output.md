# Replacing an older step published a truncated output

- **Found by:** an independent tester (a model).
- **Symptom:** With `next`, `h5repack IN tmp && mv tmp IN` on a finished step completed the step that the job was still writing.
- **Cause:** Any new inode under a known name counted as the start of a rolling checkpoint.
- **Fix:** A file that takes another's place between two scans no longer counts, nor does any entry whose ctime is after its mtime, as after a rename. A tool that truncates an older step in place, as `cp` does, still cannot be told from a rolling checkpoint.
- **Test:** `TestSignalsCompleteOutputs`, `TestDoubtfulOutputsStayIncomplete`.
- **Cost:** A rolling checkpoint that unlinks and creates its file between two scans, or sets its mode before a scan, publishes its highest counter only at success.
