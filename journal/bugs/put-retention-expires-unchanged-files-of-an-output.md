# `put --retention` expired the unchanged files of a published output

- **Found by:** an independent tester (a model).
- **Symptom:** One file was added to the source of a permanent output. All its files then got the retention.
- **Cause:** A changed output is staged anew, and a staged file replaces nothing, so `setRetention` saw no unchanged content.
- **Fix:** A staged file with a retention is compared with the file at its final path: by digests, or by modification time if the extents are cut differently or exceed one batch.
- **Test:** `TestRetentionOfAVersionSparesItsUnchangedFiles`.
- **Cost:** Such a commit reads the extents of both files. A version with a permanent unchanged file stays as a whole.
