# `cat` reported missing extents while their depot sent it other data

- **Found by:** an independent tester (a model).
- **Symptom:** 24 `cat` commands read from one depot behind a full link of 6 MB/s. Up to 4 in 100 s exited 5 with "no response".
- **Cause:** With 120 to 180 connections on the link, TCP gave some less than one block within `--timeout`. Each fetch job counted only its own blocks as progress.
- **Fix:** A range does not time out while a depot that holds it, and has reported no fault of it, has sent the same operation a block within the timeout. The wait ends after ten timeouts. A depot's pulls are each an operation by themselves, and are unchanged.
- **Test:** `TestStarvedRangeWaitsWhileItsDepotServesTheOperation`.
- **Cost:** If a depot hangs for one extent and serves others, the error comes one timeout after its last block, and after ten at most. Readers still open as many connections on a full link.
- **Still open:** The fix is partial. In one run each of the tester's script, 4 of 24 commands failed within 120 s without it and none with it, but in a run of 450 s with it, 4 of the 19 that ended had failed. The likely cause, not traced: once the read-ahead is complete, only the starved request remains, and no block shows that the depot is alive. Not tried: a new connection for a silent request, a probe of the depot, less read-ahead. `TestOnlyRangeOfAReadSurvivesAStarvedConnection` is expected to fail.
