# A failed disk counted as verified after all managers restarted

- **Found by:** an independent tester (a model).
- **Symptom:** A depot whose data directory was gone kept its replicas verified for 3 W, and two later site failures lost the file.
- **Cause:** Only a known lease could be overdue. Leases are kept in memory, and no sweep of that depot succeeded after the restart, so each heartbeat made it online again.
- **Fix:** A lease that is still unknown after one renewal period or T, whichever is less, is overdue if the sweeps fail. That keeps the depot offline.
- **Test:** `TestDepotThatRenewsNothingStaysOfflineAfterAllManagersRestart`.
- **Cost:** None in format or protocol. A restart still starts that wait again: 20 minutes by default.
