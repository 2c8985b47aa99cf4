# A copy of a depot took over after the managers restarted

- **Found by:** an independent tester (a model).
- **Symptom:** The catalog listed the address of a stale copy, and the replicas on the running original expired.
- **Cause:** After a start, the first heartbeat decided which process was the original.
- **Fix:** The registered address has one silence timeout to be heard. An original that still sends heartbeats also keeps its ID while it is offline for another reason.
- **Test:** `TestCopyOfADepotCannotTakeOverFromARunningOriginal`.
- **Cost:** A depot that moved while a manager was down is accepted there one silence timeout after that manager's start.
