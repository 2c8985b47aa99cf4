# A failed part blocked the outputs of parts that lagged

- **Found by:** an independent tester (a model).
- **Symptom:** With `--part` and one file for each rank, a failed job's complete checkpoints were not published, or only some ranks' files were. The next job's close made them `.NAME.~incomplete~`.
- **Cause:** Only a part's client sealed a name that it lacks as empty, and only once another part had sealed it. A failed part exits at once.
  The last pass also took the last sealed name in the order of the walk for the newest, so `chk_9` came after `chk_10`.
  And a watch counted its wait for `--min-age` from the last scan before the end, so after a pause it did not wait, even without parts. The reproduction still failed until that was found.
- **Fix:** A failed part records in the catalog which range of each series it has passed. Each seal has its position, and the catalog adds as empty each failed part whose range has it and that has not staged the name.
  A range begins after any published leftover, which the part has but does not stage. Restarting the part withdraws its ranges. The wait begins at the first scan after the end.
- **Rejected, from the code alone:** Waiting for the other parts: a paused part counts as interrupted after 10 s, so a failed one either misses it or waits out `--timeout` for every dead host.
  Recording the ranges with each seal, which would cover a kill: a job that goes back to a lower counter, or outlives its watch, then has a part that the catalog counts as empty, and half an output is published.
- **Test:** `TestFailedPartIsEmptyOnlyInItsPassedRanges`, and `late part of a failed job`, `job fails while its watch is paused` and `failed part keeps its published leftover` of `TestOutputs`.
- **Cost:** One command for each failed part, and two reads in a seal for each failed part that it still lacks.
- **Still open:** A part that is killed, or whose last pass has an error, records nothing. Running its command again before the next attempt publishes the rest. `late part after a killed one` of `TestOutputs` is expected to fail.
  A part also records nothing for the series beyond 64 KiB of ranges, about 2,000, nor for the counters below a published leftover.
