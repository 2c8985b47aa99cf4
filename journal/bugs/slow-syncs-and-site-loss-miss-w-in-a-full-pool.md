# A leader with slow syncs missed W in a full pool

- **Found by:** a model, with `go run ./test/fault -seed 5104 -partial-failures -duration 2m` at load averages above 100.
- **Symptom:** One site was lost while the syncs of another, which had the leader, took up to 3 s. 57 to 111 extents were below k after W = 20 s, in four of four runs. No extent was lost.
- **Cause:** A leader applies a command only after its own sync, so each took 2 to 6 s, although the followers had committed it at once. Purging, collecting, freeing and listing
  need about six commands in turn. A leader resigned only after 6 s without any progress.
- **Fix:** It transfers leadership once its own log has been 0.5 s behind for 3.5 s, during which no commit took 0.5 s. It does so once in each W, so that it can still lead if only it reaches some depots.
- **Test:** `TestLeaderWithSlowSyncsTransfersLeadership`, and two tests beside it in which the leader must stay.
- **Cost:** One transfer, which restarts the running copies. A single sync of 4 s now causes one, where 6 s did.
- **Not changed:** The slow site's depots still go offline when no renewal is confirmed for W/2, and a copy to one is given up after W/8, or at least 10 s. Until it answers, a slow disk looks like a hung one.
