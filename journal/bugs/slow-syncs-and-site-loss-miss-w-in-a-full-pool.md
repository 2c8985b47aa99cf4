# Slow syncs at one site and the loss of another miss W in a full pool (partly open)

- **Found by:** a model, with `go run ./test/fault -seed 5104 -partial-failures -duration 2m` at load averages above 100.
- **Symptom:** One site was lost while the syncs of another, which had the leader, took up to 3 s. 57 to 111 extents were below k after W = 20 s, in four of four runs. No extent was lost.
- **Cause:** A leader applies a command only after its own sync, so each took 2 to 6 s, although the followers had committed it at once. Purging, collecting, freeing and listing
  need about six commands in turn. A leader resigned only after 6 s without any progress.
- **Fix:** It transfers leadership once its own log has been 0.5 s behind for 3.5 s, during which no commit took 0.5 s. It does so once in each W, so that it can still lead if only it reaches some depots.
- **Test:** `TestLeaderWithSlowSyncsTransfersLeadership`, and two tests beside it in which the leader must stay.
- **Cost:** One transfer, which restarts the running copies. A single sync of 4 s now causes one, where 6 s did.
- **Open:** With the fix, the seed passed twice and failed once, with 204 extents, although leadership had moved after 4 s. The slow site receives bytes quickly, so it gets many batches,
  and each holds its extents for 10 s or more while the depot syncs. That is the likely cause; `TestRepairThatWaitsForItsTargetsSyncsIsRepeatedElsewhere` shows it, and is expected to fail.
  Repeating such a batch elsewhere after W/8 has not been tried. Its depots also still go offline when no renewal is confirmed for W/2.
