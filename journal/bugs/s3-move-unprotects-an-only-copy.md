# An S3 move takes the protection from an only copy

- **Found by:** a model, by reading. Reproduced on real processes.
- **Symptom:** A file whose source `--remove-source` has deleted is copied and deleted, as by `aws s3 mv`. An overwrite of the new key sends it to the trash, not to `NAME.~VERSION~`.
- **Cause:** The copy gets new attributes, without the source's fingerprint.
- **Rejected,** from reading the code: passing the protection on to every copy. The gateway cannot tell a move from a copy, so each repeated `aws s3 cp` of a checkpoint to `latest` would leave a numbered file that is charged for ever.
- **Test:** `TestOverwriteKeepsAnOnlyCopyAfterAnS3Move` is expected to fail.
- **Closed in format 5:** see [provenance](../provenance.md).
