# A reader moved the owner's replicas without paying

- **Found by:** an independent tester (a model).
- **Symptom:** Pinning one site that held the file and one that did not, and trimming the first, deleted the owner's replica there.
- **Cause:** Every withdrawn pin refunded a replica.
- **Fix:** An addition records the pins that added none.
- **Test:** `TestReaderIsRefundedOnlyForPinsThatAddedAReplica`.
- **Cost:** Site names in the addition. Pins of earlier releases behave as before.
