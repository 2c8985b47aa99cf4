# An output read as whole without a slow host's first part (partly open)

- **Found by:** an independent tester (a model).
- **Symptom:** `get` of the first checkpoint exited 0 with one host's part, if the slow host had written only `rank1.log`, or only parts of another series.
- **Cause:** Any file with a number made a host count as one that writes other series, so it declared an empty part.
- **Fix:** Logs, and files that are no step of a series, do not count. The case of another series is open: awaiting every host that has shared an output would leave a killed job without a checkpoint whenever all hosts write plots and only one writes checkpoints.
- **Test:** `TestWatch/output_waits_for_host_with_numbered_logs`. `TestWatch/late_first_part_of_a_series` is expected to fail.
- **Cost:** A host that writes only numbered logs is awaited until it ends, unless its patterns exclude the outputs.
