# The recipe for node-local disks failed a successful job

**Found by:** an independent tester (a model).

**Symptom:** With four tasks on each of two nodes, eight watches started, and six exited 6.

**Cause:** `srun` inherits the job's task count, which overrides `--ntasks-per-node`.

**Fix:** The recipe passes `--ntasks "$SLURM_NNODES"`, and creates the directory on each node. The examples of shards pass `-n4`.

**Test:** `TestCopyRecipesOfTheGuide/node-local`, with a stand-in for `srun`.

**Cost:** None.
