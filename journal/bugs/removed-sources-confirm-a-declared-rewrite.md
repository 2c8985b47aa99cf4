# Removed sources confirmed an output whose rewrite was only declared

- **Found by:** a developer (a model).
- **Symptom:** Watch A had removed `plt1/{rank0,rank1}`, and ended while another job was still sending its `plt1/rank0`. That job exited 0, and so did `get`, with files of both.
- **Cause:** [A's check](removed-sources-confirm-an-output-that-another-job-rewrote.md) sees only committed overwrites, and the second job declared `rank1` as unaccounted only once.
- **Fix:** A watch that has overwritten an only copy declares the output's unaccounted only copies again, once its own files are committed.
- **Test:** `TestUploadsBesideOtherUsersAndJobs/removed_sources_confirm_no_declared_rewrite`.
- **Cost:** One more listing of such an output. If the overwrite is in the last pass, the output can read as whole between that commit and the end of the pass.
