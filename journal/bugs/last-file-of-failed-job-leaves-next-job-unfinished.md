# The last file of a failed job leaves the next job's run unfinished

**Fixed** since this was written, by [declared outputs](../staged-outputs.md); see `TestDeclaredOutputsResolveAmbiguousExecutions`.

- **Found by:** a developer (a model), with `TestGuideDeliversARunUnderFaults`.
- **Symptom:** A job crashed after it had saved `plt_0004.h5`. The next one had another scratch disk, and never wrote that file again. Its watch exited 6.
- **Cause:** A failed job's newest numbered file may be half written, unless a scan has seen its rename. A whole file looks the same, so clearing the mark would let a half-written one read as whole.
- **Test:** `TestKnownUploadBugs`, expected to fail.
