# A manager did not notice that its files were replaced

- **Found by:** a model, from the journal's open items.
- **Symptom:** After an older copy was put over the data directory, the manager kept acknowledging changes that a restart would not find.
- **Cause:** The file check tested only that each name existed.
- **Fix:** The check also reads, through the path, the last bytes that were written to each open write-ahead log and manifest, now and at the previous check. A mismatch is handled like a deleted file.
- **Test:** `TestMonitorReportsALogThatAnotherProgramReplaces`.
- **Cost:** One open and two reads a second for each log (not measured).
- **Rejected:** inode numbers, which miss a copy in place, and file times, which `touch` changes.
