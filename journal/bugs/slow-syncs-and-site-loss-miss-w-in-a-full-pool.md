# Slow syncs at one site and the loss of another miss W in a full pool (open)

- **Found by:** a model, with `go run ./test/fault -seed 5104 -partial-failures -duration 2m` at load averages above 100.
- **Symptom:** 111 and 81 extents were below k after W = 20 s, in two of two runs. No extent was lost.
- **Cause:** Only two sites could take the copies. One was full. The other's syncs stalled for up to 3 s, and it had the leader. Its renewals timed out, so one of its depots went offline after about 10 s, and a copy to it was given up. Making room then needed more rounds of commits than W allowed.
- **Fix:** None was tried. The timeouts of a renewal (L/20, at least 2 s) and of a copy (at least 10 s) treat a slow disk as a failed one at this scale.
- **Test:** Only that seed.
- **Cost:** None.
