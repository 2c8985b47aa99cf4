# A second watch of the root kept every checkpoint unfinished

- **Found by:** an independent tester (a model).
- **Symptom:** One host saved `chk#`, another `plt#`. No output was whole while both ran, or after both were killed.
- **Cause:** A finished output waited for a part from every other upload, and no host could say that it had none.
- **Fix:** A watch that has only other series, or excludes the output, declares an empty part once it has seen the output finished for its own `--min-age`. The holder then closes it, and names the uploads that it waits for. A paused or disconnected host declares nothing, and is still awaited.
- **Test:** `TestWatch/hosts_with_other_series_hold_up_nothing`.
- **Cost:** Such an output is whole up to twice `--min-age` later. While another upload runs, a watch lists the marked directories once per `--min-age`; not measured.

Two pairs of executions look the same. A host without any output may be slow, or may only write logs: it is awaited. A host with only unshared series
may never write this one, or may begin its first part more than `--min-age` after the others have finished: it is not awaited, since the parts of one
step must appear within `--min-age` anyway, and waiting leaves a killed job without a checkpoint. Its late part marks the output again. `TestWatch/late_first_part_of_a_series` shows this, and is expected to fail.

The sources of a held output are still removed, each on a receipt. Keeping them would fill the scratch disk whenever another host's watch has died.
