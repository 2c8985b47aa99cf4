# A repeated put skipped a file with no good replica

**Found by** an independent tester (a model).

**Symptom.** Behind 8 GiB of other files, `put` exited 0 for a file whose replicas were all silently damaged.

**Cause.** Beyond that budget, depots spared replicas that they had written or read in the last half repair window. A removal spared those of a file that the same `put` had sent.

**Fix.** Depots re-read every replica before a skip and before a removal. `--verify-all` has no effect any more.

**Test.** `TestPutFindsSilentDamage`, whose second damage had needed a budget, now has none to set. The case beyond 8 GiB is too large for the suite.

**Cost.** A repeated `put` makes the depots read k times the size of all that it skips, and a removal k times the file. Not measured.
