# Watches with disjoint includes kept each other's outputs unfinished

- **Found by:** an independent tester (a model).
- **Symptom:** With `--include 'plt*'` and `--include 'chk*'` on one directory, no output was whole until the watches ended.
- **Cause:** An unanchored pattern may match at any depth, so each watch took the other's local directory for a part of its own.
- **Fix:** A local directory counts only if the patterns select it or an entry below it.
- **Test:** `TestWatch/disjoint_includes_finish_outputs`.
- **Cost:** A watch walks the other's finished output before it declares an empty part; not measured. A watch that has no output yet is still awaited.
