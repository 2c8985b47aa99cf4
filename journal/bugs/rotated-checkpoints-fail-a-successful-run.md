# Rotated checkpoints failed a successful run

- **Found by:** an independent tester (a model).
- **Symptom:** A job deleted old checkpoints in `output-0000/` and overwrote a status file there. `put` and `get` exited 6.
- **Cause:** Any overwrite after any deletion counted as another version of the output.
- **Fix:** In an unfinished output, a deleted file is accounted for if an earlier scan has seen a later step of its name series, and that series still has its newest file.
- **Test:** `TestWatch/rotated_checkpoints_finish_the_run`, `TestRotationNeedsSuccessorFromEarlierScanAndLaterStep`.
- **Cost:** One map entry for each rotated file. A job that deletes before a scan has seen the successor looks like one that rewrites `{Header, pid1}` as `{Header, pid2}`, so it stays unfinished. So does a later job that overwrites a file there, since it has not seen the rotation. Both need `--by-age`.
