# Repair in a full pool of 35 sites misses W after a depot is cut off (open)

- **Found by:** a model, with `go run ./test/fault -seed 6001 -duration 5s`.
- **Symptom:** One depot accepts no connections, and no depot can connect to the leader. After W = 20 s, 16 to 176 extents were below k in each of four runs of 518ddde. No extent was lost. It is no regression: 6cd1f03 left 161 to 260 in three runs, and feb0db8 left 244 in one.
- **Cause:** Not established. In one run, copies kept failing with "depot has no space". The leader logged no purge between 5 s and 23 s after the cut, although trash remained.
- **Fix:** None was tried.
- **Test:** Only that seed.
- **Cost:** None.
