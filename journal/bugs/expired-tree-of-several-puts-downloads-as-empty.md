# An expired tree of several uploads downloaded as an empty one

- **Found by:** an independent tester (a model).
- **Symptom:** After a repeated, partial or sharded `put --retention`, the empty tree stayed and `get` exited 0.
- **Cause:** Only the files of the upload that had created the root recorded that it expires.
- **Fix:** The directories record it, so it holds for any file below them.
- **Test:** `TestTreeOfSeveralUploadsExpiresWithItsLastFile`.
- **Cost:** A directory stays once a `put` without a retention has saved it.
