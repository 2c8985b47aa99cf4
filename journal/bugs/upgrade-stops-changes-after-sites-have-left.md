# An upgrade stopped all changes after most sites had left

- **Found by:** an independent tester (a model), as a regression of the [depot quorum](../depot-quorum.md).
- **Symptom:** Four of seven sites had left and were repaired. After the upgrade, every change exited 7.
- **Cause:** Format 5 has no absent marks, and setting them needs the quorum that those depots denied.
- **Fix:** The conversion to format 6 marks the depots without replicas as absent. Heartbeats clear the mark.
- **Test:** `TestUpgradeFromFormat5MarksDepotsWithoutReplicasAsAbsent`.
- **Cost:** Empty depots do not count for a few seconds after the upgrade. One that has left and still lists a replica counts until it is revoked.
