# `put --dry-run` listed no file whose replicas were lost

**Found by:** an independent tester (a model).

**Symptom:** It answered "Would save 0 files", and the same `put` then sent them all.

**Cause:** Its comparison skipped the replicas.

**Fix:** It makes the comparison of `put`.

**Test:** `TestDryRunListsAFileThatLacksItsReplicas`.

**Cost:** A dry run has the depots re-read the replicas, as `put` does, unless it has `--skip-existing`.
