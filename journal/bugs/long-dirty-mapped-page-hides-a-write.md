# A page that stayed dirty hid a write

- **Found by:** a model, from the journal's open items.
- **Symptom:** Shown only in the test: the fingerprint missed a write through a mapping. On ext4, a page that was written all the time kept its ctime for 108 s, until the trial ended.
- **Cause:** Where no lease is possible, a file unchanged for 10 minutes was assumed to be written back.
- **Fix:** Such a file gets a `sync_file_range` before its first read.
- **Test:** `TestWriteToALongDirtyPageIsDetectedWithoutALease`.
- **Cost:** One system call for each such file; not measured.
