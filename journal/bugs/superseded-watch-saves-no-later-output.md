# A superseded watch saved no later output, or replaced those of a later job

**Fixed** since this was written, by [declared outputs](../staged-outputs.md); see `TestDeclaredOutputsResolveAmbiguousExecutions`.

- **Found by:** independent testers (models).
- **Symptom:** If the `put` that had completed its root had other bytes under one of its names, such as `hostname`, a watch exited 6 and saved nothing more. If it had none yet, the watch replaced that job's outputs with those that it wrote or renamed afterwards.
- **Cause:** [One comparison](superseded-watch-overwrites-the-finished-run.md), before the new session, decided between ending and replacing everything.
- **Fix:** The watch remembers the paths that the other upload has saved, until its source has the same content there. It exits 6 before it would replace or move one with other content.
- **Failed attempt:** Skipping those files and saving the rest [changed the later job's outputs](superseded-watch-changes-the-later-job.md).
- **Test:** `TestWatch/superseded_watch_replaces_no_later_output`, `superseded_watch_moves_no_later_output`, `superseded_watch_continues_a_put_of_its_source`.
- **Cost:** One map entry for each such path, and two listings for each rename while there is one. A conflict after the new session has opened leaves the run unfinished, until either command is repeated.

Open: the watch saves no later output if two hosts merely share a name, because the other version may be a later job's (`TestKnownUploadBugs`, expected to fail).
With `--remove-source` on both hosts, identical bytes count as a conflict too, because `findPrefix` does not compare a file with one whose source was removed. [A fix](superseded-watch-rejects-identical-only-copy.md) was reverted.
