# One host's completion closed the run of another that had just failed

- **Found by:** a model, by reading the code.
- **Symptom:** If a watch failed between another's last check and its completion, the run read as whole. Shown in the catalog alone. A host that is killed earlier is seen, because the check waits for its next request.
- **Cause:** The catalog took every interrupted upload of the root for an earlier job.
- **Fix:** The completing watch names the uploads that it has seen running, and the catalog leaves those.
- **Test:** `TestSharedCompletionKeepsTheRunOfAHostThatHasJustFailed`.
- **Cost:** New: `MarkRecord.running_upload_ids`.
