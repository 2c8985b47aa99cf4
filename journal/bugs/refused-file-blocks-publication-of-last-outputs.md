# A refused file blocked the publication of the last outputs

**Found by:** an independent tester (a model).

**Symptom:** A core dump above the quota kept a complete, staged checkpoint unpublished until the time limit killed the watch.

**Cause:** The last pass waited for space before it published anything.

**Fix:** It publishes the complete outputs before each such wait.

**Test:** `TestWatchPublishesBeforeItWaitsForQuota`.

**Cost:** One more survey of the staged outputs for each wait.
