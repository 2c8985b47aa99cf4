# A refused upload purged the trash after a capacity was lowered

- **Found by:** an independent tester (a model).
- **Symptom:** A depot was restarted with a capacity below its contents. A `put` was admitted on the trash's space, the trash was purged, and the `put` exited 4.
- **Cause:** The depot's deficit covered a full disk, but not the bytes above its capacity.
- **Fix:** `GetUsage` reports the larger of the two.
- **Test:** `TestBytesAboveALoweredCapacityAreReportedAsADeficit`.
- **Cost:** None.
