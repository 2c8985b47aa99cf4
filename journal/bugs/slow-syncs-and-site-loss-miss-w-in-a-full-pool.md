# Slow syncs at one site and the loss of another miss W in a full pool

- **Found by:** a model, with `go run ./test/fault -seed 5104 -partial-failures -duration 2m` at load averages above 100.
- **Symptom:** One site was lost while the syncs of another, which had the leader, took up to 3 s. 57 to 111 extents were below k after W = 20 s, in four of four runs. No extent was lost.
- **Cause:** A leader applies a command only after its own sync, so each took 2 to 6 s, although the followers had committed it at once. Purging, collecting, freeing and listing
  need about six commands in turn. A leader resigned only after 6 s without any progress.
- **Fix:** It transfers leadership once its own log has been 0.5 s behind for 3.5 s, during which no commit took 0.5 s. It does so once in each W, so that it can still lead if only it reaches some depots.
- **Test:** `TestLeaderWithSlowSyncsTransfersLeadership`, and two tests beside it in which the leader must stay.
- **Cost:** One transfer, which restarts the running copies. A single sync of 4 s now causes one, where 6 s did.
- **Second cause:** The seed still failed in three of seven runs. A log of each batch showed that the slow site received 110 MB in 1.3 s, which enlarged its window.
  Those batches had the saved files, which come first, and held them for 9 to 16 s, in the transfer's syncs and then in the probe's. Meanwhile a fast site had 35 MB free.
- **Second fix:** A repair that has waited W/8 for its target's syncs is repeated at another site, if one has stored a copy four times as fast meanwhile. The slow copy goes on.
  Its site gets no penalty, which would limit it to single copies although it may be the only site for other extents.
- **Second test:** `TestRepairThatWaitsForItsTargetsSyncsIsRepeatedElsewhere`, `TestRepairThatWaitsForItsConfirmationIsRepeatedElsewhere`, and two beside them in which nothing may be repeated.
- **Second cost:** Such an extent may be copied twice. In a full pool the second copy may purge more trash.
- **Open:** The slow site is still of little use, so the other sites need room. A copy to it is given up after W/8 without progress, or at least 10 s,
  and its depots go offline when no renewal is confirmed for W/2. Until it answers, a slow disk looks like a hung one.
- **Open test:** `TestCopyOutlastsASyncThatEndsWithinTheRepairWindow`, expected to fail. A fix would have to keep the stalled copy running beside its repetitions, and limit those at a hung disk.
- **Closed** by [hedged copies](../hedged-repair.md), which also replaced the second fix. That test now passes.
