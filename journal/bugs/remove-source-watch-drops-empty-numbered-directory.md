# A watch with `--remove-source` dropped an empty numbered directory

- **Found by:** an independent tester (a model).
- **Symptom:** `stage2/plots`, which never had a file, was skipped, and the watch exited 0.
- **Cause:** A modification time after the birth time was the only evidence of a removal by an earlier job.
- **Fix:** The catalog must also have a tombstone of a directory at that path.
- **Test:** `TestWatch/empty_numbered_directory_is_saved`.
- **Cost:** New: `StatBatchRequest.include_tombstones` and `StatBatchResponse.tombstone_paths`. If an ancestor was removed instead of the output, a later job saves the empty directories, as a plain `put` does.
