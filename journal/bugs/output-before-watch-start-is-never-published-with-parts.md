# The node-local recipe raced its first output

- **Found by:** an independent tester (a model) of a fix, before any release.
- **Symptom:** If the simulation started before every watch, its first output counted as inherited on some hosts, and was never published.
- **Cause:** The recipe started both with `srun` at once.
- **Fix:** The recipe waits for the first watch. To accept parts that are a little older than their attempt was rejected: a leftover of a run that was just closed looks the same.
- **Test:** `TestCopyRecipesOfTheGuide`, "node-local", whose job now writes at once.
- **Cost:** The simulation starts 2 to 3 s later.
