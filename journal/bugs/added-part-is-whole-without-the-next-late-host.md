# An added part was whole without that of the next late host

- **Found by:** an independent tester (a model).
- **Symptom:** A plain `put` saved one part of `plt1`, and a watch added its own. `get` exited 0 without the part of a third host, even after that had failed. No release had this.
- **Cause:** A watch assumed that every host had taken part in an output that became whole during it.
- **Fix:** It skips the wait only for the uploads that it has awaited there before, or for the sole holder of an output of which it has declared an empty part.
- **Test:** `TestWatch/added_part_waits_for_other_hosts`.
- **Cost:** With three or more hosts, a late first part can keep its output unfinished until the other watches end.
