# A superseded watch with `--remove-source` exits 6 at identical bytes

**Fixed** since this was written, by [declared outputs](../staged-outputs.md); see `TestDeclaredOutputsResolveAmbiguousExecutions`.

- **Found by:** an independent tester (a model).
- **Symptom:** Two hosts wrote the same `Header`. One's watch was suspended while the other's `put --remove-source` completed the root. It then exited 6, and saved no later output.
- **Cause:** `findPrefix` does not compare a file with an only copy that has another time, and the watch took that for a conflict.
- **Failed attempt:** Comparing the digests before reporting the conflict. The identical file was then saved as a replacement, which reopened a later job's whole output. At the next conflict that output stayed unfinished, with no source left to put again. Without one, it read as whole with both jobs' files. Another tester (a model) found this, and the fix was reverted.
- **Test:** `TestKnownUploadBugs/identical-file-*`, expected to fail. `TestWatch/superseded_watch_reopens_no_later_output` fails with the attempt.
