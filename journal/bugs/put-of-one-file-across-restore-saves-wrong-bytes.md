# A `put` of one file across a restore saved wrong bytes

- **Found by:** an independent tester (a model).
- **Symptom:** The backup had a part of the file. The `put` failed on the gap, or, if it had started again after an edit, committed the old beginning with exit code 0.
- **Cause:** The restored catalog accepted the token of a file's upload, although the extents and the restart that followed the backup were lost.
- **Fix:** It rejects every resumable upload of an earlier epoch. The client resumes it, and compares the digests. A stream cannot start again, so it goes on, and its commit fails if it has a gap.
- **Test:** `TestTreeUploadCannotContinueInALaterEpoch`, which had demanded that a file goes on.
- **Cost:** The saved part is hashed once more.
