# Another host confirmed the empty output of a failed host

- **Found by:** a model, by reading the code.
- **Symptom:** Host B failed after it had only created `plt1`. Host A finished its part, and `get` exited 0 with that alone.
- **Cause:** Every walk confirms the missing name `./`, which was B's only one.
- **Fix:** A watch does not confirm it while another host has stopped during the watch. A later job still does, because it may write the output anew on another disk.
- **Test:** `TestWatch/output_waits_for_empty_part_of_failed_host`.
- **Cost:** None.
