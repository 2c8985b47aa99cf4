# chmod left ctime unchanged in a mount

- **Found by:** an independent tester (a model).
- **Symptom:** A program that compares ctime, as an incremental backup does, missed a new mode.
- **Cause:** ctime was only the time of arrival.
- **Fix:** An entry records its last `chmod` or `chown`, and ctime is the later of the two. Advancing the time of arrival was rejected: it is S3's `Last-Modified`, and applies to a whole tree.
- **Test:** `TestMountDistinguishesReplacements/chmod_advances_ctime`.
- **Cost:** 10 bytes in the record of such an entry.
