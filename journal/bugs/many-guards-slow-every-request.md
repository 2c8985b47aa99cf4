# A directory with many guards slowed every request

- **Found by:** an independent tester (a model). It was a regression of the fix for totals.
- **Symptom:** Once a directory of 300,000 entries had held 25 combinations of groups, a colleague's `put` and `ls` took 0.76 s instead of 0.12 s, for good.
- **Cause:** A record that overflowed dropped its guarded totals, so each lookup summed the children, and nothing could rebuild them.
- **Fix:** The totals spill into one row per combination of guards, and return to the record when they fit in half of it.
- **Test:** `TestTotalsBelowTooManyGuardsReadNoChildren`. The tester's script now measures 0.08 s before and 0.09 s afterwards.
- **Cost:** A lookup above such a directory reads one row per combination. A change below it writes one more row.
