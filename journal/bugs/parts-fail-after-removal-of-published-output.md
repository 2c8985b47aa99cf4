# Parts failed after the removal of a published output

**Found by:** an independent tester (a model).

**Symptom:** After `rm` or the expiry of an old checkpoint, all parts exited 6, and the run stayed unfinished.

**Cause:** The last pass staged the output again, which the catalog takes for a change after its seal.

**Fix:** A part skips, with a notice, an unchanged output that it has sealed in this session and that has since left the cluster.

**Test:** `TestEndOfAWatchHidesNothing/removed_part`.

**Cost:** A watch that has reopened its upload, or was restarted, no longer knows this, and fails as before.
