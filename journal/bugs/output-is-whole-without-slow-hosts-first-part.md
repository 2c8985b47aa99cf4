# An output read as whole without a slow host's first part

**Fixed** since this was written, by [declared outputs](../staged-outputs.md); see `TestDeclaredOutputsResolveAmbiguousExecutions`.

- **Found by:** an independent tester (a model).
- **Symptom:** `get` of the first checkpoint exited 0 with one host's part, if the slow host had written only `rank1.log`, or only parts of another series.
- **Cause:** Any file with a number made a host count as one that writes other series, so it declared an empty part.
- **Fix:** Logs, and files that are no step of a series, do not count. A host that shares a series with others declares an empty part only once it has begun an output that they wrote later. Awaiting it until its end was rejected: a killed job would have no checkpoint whenever all hosts write plots and only one writes checkpoints.
- **Test:** `TestWatch/output_waits_for_host_with_numbered_logs`, `output_waits_for_host_of_shared_series`, and the restored checkpoint in `output_waits_for_slow_host`.
- **Cost:** A host that writes only numbered logs is awaited until it ends, unless its patterns exclude the outputs. A checkpoint of one host is whole only at the next shared plot.

Open: a host whose outputs no other host shares. One that is late with its first checkpoint sends the same requests as one that never writes any. Waiting
leaves the second job without a readable checkpoint for its whole run, and [was itself a bug](second-watch-keeps-every-checkpoint-unfinished.md), so no default is
safe in both. `TestWatch/late_first_part_of_a_series` is expected to fail.
