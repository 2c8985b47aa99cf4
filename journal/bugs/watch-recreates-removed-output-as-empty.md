# A watch recreated a removed output as empty

**Found by:** an independent tester (a model).

**Symptom:** The owner removed an output whose sources were gone. The watch's last pass saved its empty directories, and `get` exited 0 with no file.

**Cause:** `--remove-source` leaves directories, and the last pass saves every directory that the cluster lacks.

**Fix:** That pass skips, with a notice, a directory without files from which this watch has removed some. For an earlier job, the evidence is an output whose last leaf was modified after its creation.

**Test:** `TestWatch/removed_output_does_not_return_empty`.

**Cost:** Under `--watch --remove-source`, a numbered directory that only ever had unsaved temporary files is not saved.
