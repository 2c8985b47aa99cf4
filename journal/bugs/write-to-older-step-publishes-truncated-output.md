# A write to an older step published a truncated output

**Found by:** an independent tester (a model).

**Symptom:** Step 200 was half written when something appended to step 100, or added `data_000100.png`. After a crash, the truncated step 200 was published.

**Cause:** Any later write to another group counted as the start of the next step.

**Fix:** Only a write to a higher counter counts, or a known name of the same form that the watch sees created again or truncated, as a rolling checkpoint is. See [signals and sources](../signals-and-sources.md).

**Test:** `TestSignalsCompleteOutputs`.

**Cost:** If a rolling checkpoint is rewritten in place between two scans, the highest counter waits for a rewrite that is seen, or for success.
