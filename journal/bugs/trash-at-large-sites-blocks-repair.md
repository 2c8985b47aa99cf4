# Trash at the targets of a move kept a saved file on its last replica

- **Found by:** an independent tester (a model).
- **Symptom:** With small sites full of saved data and large ones full of trash, the loss of large sites was never repaired, and a further loss lost the file.
- **Cause:** Only items with replicas at a shortage's own sites were purged. The moves that would have made room there saw their targets as full.
- **Fix:** The purge asks whether a placement of all replicas exists, moves included; see [the purge](../purge-decision.md).
- **Test:** `TestTrashAtTheTargetOfAMoveIsPurged`, `TestPurgeAgreesWithMaximumFlow`.
- **Cost:** While space is short, the leader scans the damaged extents once more, for at most a fifth of the time.
