# A refused upload purged the whole trash

- **Found by:** an independent tester (a model).
- **Symptom:** After another program had filled one depot's disk, `put` exited 4 with 0 of 8 items left in the trash.
- **Cause:** Admission counted the trash as free, but freeing it only refilled the disk's reserve, so each purge was followed by another.
- **Fix:** A depot reports how much it would have to free before it gains any space. Admission subtracts that from the trash, and nothing is purged for a depot whose deficit the whole trash would not cover. A program that keeps taking what is freed can still exhaust a larger trash.
- **Test:** `TestTrashThatCannotCoverADeficitIsNeitherFreeNorPurged` and `TestUsedDiskReserveIsReportedAsADeficit`.
- **Cost:** The field `deficit_bytes` in heartbeats and in estimates of space. Earlier log entries lack it, and so keep their effect.
