# A failed sweep always restarted at its first batch

- **Found by:** an independent tester (a model).
- **Symptom:** On a depot that was reachable for one request at a time, 16,384 of 40,000 replicas were renewed and the others expired.
- **Cause:** No attempt knew how far the last one had come.
- **Fix:** An attempt first renews the rows that the last one did not reach. Only a whole pass still records a lease bound, so such a depot also goes offline and is repaired.
- **Test:** `TestEveryBatchIsRenewedAlthoughNoSweepCompletes`.
- **Cost:** After a failure, those rows are renewed twice. Not measured.
