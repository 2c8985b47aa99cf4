# A header that hosts share leaves the run of a restarted watch unfinished

**Fixed** since this was written, by [declared outputs](../staged-outputs.md); see `TestDeclaredOutputsResolveAmbiguousExecutions`.

- **Found by:** an independent tester (a model).
- **Symptom:** Two hosts wrote an identical `Header` into each output, under `--remove-source`. One watch was killed, and restarted after the other had ended. All parts were saved, but it and `get` exited 6. feb0db8 finishes this run.
- **Cause:** A file with another time than an only copy is saved anew, which counts as a rewrite of its output. The other host's files are older than the restarted watch, and so are unaccounted for.
- **Failed attempt:** Not counting equal bytes as an overwrite finished the outputs that were still marked, but not one that was whole. Ignoring that write altogether was not tried: a later job with the same header and otherwise new names would mix two versions if its watch were killed after the header.
- **Test:** `TestKnownUploadBugs`, expected to fail. The [advice](watch-advises-removing-only-copies.md) is fixed.
