# A manager whose disk hung stayed ready

- **Found by:** an independent tester (a model).
- **Symptom:** Every sync of one follower of three hung. Uploads exited 7, while `doctor` exited 0 and no alert fired.
- **Cause:** Only a write that failed was a storage fault, and any manager that sent heartbeats counted as a site for uploads.
- **Fix:** A write or sync that has not returned for a minute is reported as a storage fault. A member that the failure detector has given up no longer counts as a live site.
- **Test:** `TestMonitorReportsASyncOnlyWhileItIsStalled`, `TestMemberWithAStalledDiskIsNoLiveSite`.
- **Cost:** Two map operations for each write (not measured).
