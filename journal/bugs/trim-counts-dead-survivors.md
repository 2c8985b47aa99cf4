# A trim counted survivors that had failed during its re-read

- **Found by:** an independent tester (a model).
- **Symptom:** `trim` exited 0 and left one good replica of three.
- **Cause:** The answers of fast depots were used however long the slowest re-read took, and the command could take effect at any later time.
- **Fix:** After the re-read, every survivor must answer a probe and be online. The removal expires 10 s after that probe began. Drains, evictions and moves use the same code.
- **Test:** `TestTrimKeepsItsSurplusIfASurvivorFailsAfterItsReread` and `TestDelayedRemovalIsRejected`.
- **Cost:** One more request to each depot for each batch of removals, not measured, and the field `RemoveReplicasCommand.expiry_time`.
