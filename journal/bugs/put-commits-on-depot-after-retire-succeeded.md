# An upload committed on a depot whose drain had ended

- **Found by:** an independent tester (a model).
- **Symptom:** `depot retire` and `drain` exited 0, and a running `put` then saved its only replicas on those disks.
- **Cause:** A drain counts listed replicas, and the catalog listed those that were still in transit.
- **Fix:** From format 4 on, the catalog frees a new replica on a draining depot, from an upload or a copy. The upload sees it as unreachable, so released clients replace it too. Adoption after a restore chooses no draining target.
- **Test:** `TestUploadReplacesItsReplicaOnADrainedDepot` and `TestCopyIsNotListedOnADrainedDepot`.
- **Cost:** Extents in transit are sent again, and the upload is refused if fewer than k sites remain. Speed not measured.
