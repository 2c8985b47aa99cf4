# A leader whose reads hung stopped repair

- **Found by:** an independent tester (a model).
- **Symptom:** With `pread64` blocked on the leader, it stayed leader and repaired nothing for W. A third failure then lost the files.
- **Cause:** Only failed reads and blocked writes counted as faults. The log advanced from cached blocks, while the repair scan was blocked in a table.
- **Fix:** An open or read that has been blocked for 30 s is a storage fault, and makes the member impaired. An impaired leader transfers leadership to a voter that is not, and stays if there is none.
- **Test:** `TestMonitorReportsAReadOnlyWhileItIsStalled`, `TestLeaderWithAStalledReadStaysOnlyWhileAllOthersHaveOne`.
- **Cost:** One new field in the peer status, and a map entry during each table read. Not measured.
