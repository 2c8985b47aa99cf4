# Slots and hedged copies

**Problem.** Repair missed W beside [slow syncs](bugs/slow-syncs-and-site-loss-miss-w-in-a-full-pool.md) and
[two slow depots](bugs/two-slow-depots-block-repair-to-their-site.md). The dispatcher had eight tables about slow peers, each added for one
symptom. Two fixes were reverted because many depots behind one slow link, which look the same from outside, got slower.

**Design.**

- One record for each depot (`peers.go`): its failures as a source and as a target, and how long its last copy took.
- A site's window still follows its rate. Beyond it, some depots have a *slot* (`slots.go`). The slots are raised by half every 3 s while
  that raises the site's rate, and a useless raise is taken back. That is the only observation that tells slow depots from a slow link.
- One rule for slowness (`hedge.go`): a copy that is silent, or projected to end after W, is *overdue*, and its extents get a second copy.
  The first runs on. A source site serves one hedge at a time, and a hedge that is no faster than the first copy is cancelled.

## Figures

The tests of `slowdepots_test.go` run real depots, heartbeats and the reconciler on the in-memory links of `simnet`, in simulated time. The
same tests were run on baed4339, once each. They show the seconds from the loss until every extent is at k. Target choices are random, so the ranges
cover the last few revisions, and the tests now have more headroom in the third and fifth cases.

| Case | W | baed4339 | Now |
|---|---|---|---|
| Two depots of 0.4 MB/s and one of 6 MB/s at the only site | 60 | 133 | 53 to 56 |
| One extent at a depot of 0.1 MB/s, and a fast one joins its site | 60 | 173 | 17 |
| 4 fast hosts among 12 slow ones | 120 | Over 480 | 53 to 116, and 130 in 1 of 32 runs |
| 15 hosts of 0.3 MB/s | 120 | 136 | 81 |
| 20 depots behind 2 MB/s, which needs 55.7 s | 60 | 61 | 56 to 59, and 63 in 1 of 38 runs |
| Sources that need 92 s, and 12 idle sites | 60 | Over 240 | 101 |

## What failed

- **Hedges at fixed times** (W/4, W/2, 3W/4) were not built: a copy that starts after 3W/4 would get none, and one that is on time would.
- **A hedge that frees its sources once it is overdue itself.** With slow sources a new one started every 5 s, and nothing ended within 4 W.
  Useless hedges are now cancelled, and the next to an unknown depot waits.
- **Each depot with a window of 16 MiB.** A slow depot got its second batch while the first had 30 s to go. That batch got no block within 5 s,
  and its failure gave the whole site a penalty. On the shared link, the site's window went out as batches of 5 MiB to six depots at a time: 63 to 68 s.
  A new batch now needs a queue of under about 2 s, at the depot and at the site, or a slot.
- **As many streams as the link layer allows.** On a slow link every stream looked late, and a late one made room for another.
- **Two streams for a batch,** as for uploads, left the last case at 165 s. It also took 32 to 36 s on idle links, against 30 to 32 s (see below).
- **One stream for each 128 kB/s, from two.** A batch that started beside faster ones never got more: 36 to 38 s, and 1.07 times the bytes.
  It is now one for each 64 kB/s, from three.
- **Slots that rise whenever a site's window is full,** or as soon as it is far behind. They took the gain from a limit on users for their own.
- **Open:** an unknown fast depot is found by random trials, so three slow hosts for each fast one can use up a short W.

## Cost

On idle links, repair is slower. `go run ./bench/repair -sites 10 -mbit 50 -size 900MB -repair-window 40s` took 31.8, 32.2, 34.5, 35.0 and 35.1 s in the last
revisions, against 29.5, 30.6, 31.5, 33.6 and 32.7 s for baed4339 in the same minutes. The machine was shared, at load averages above 100. Without the limit
on streams it took 31.8 and 35.1 s, and on `simnet` both builds take 22 s. Hedges near the end of so short a W add 1% to 2% of the bytes.

The main cause is the limit on streams. The table shows `-sites 9 -mbit 100 -size 2000MB -repair-window 40s` on an otherwise idle AMD EPYC with 32 cores,
with data in memory and three runs at once. The last three rows ran together, and the others beside baed4339.

| Build | Seconds until k | Slow sources, simulated |
|---|---|---|
| baed4339 | 33.9, 34.3, 34.3, 35.1, 34.3, 33.9 | |
| Streams always limited by the rate | 40.1, 38.0, 38.4, 38.6, 39.2, 37.1 | 101 to 105 s |
| No limit on streams, and no `minOpeningCost` | 35.0, 35.3, 35.2 | |
| A site's window corrected for its first seconds | 37.0, 38.1, 37.5 | |
| No limit above 256 kB/s | 38.4, 38.0 | 101 to 105 s |
| A limit only while a stream is late | 33.8, 35.3 | 151 to 164 s |
| **Chosen:** a limit also before the first block | 35.4, 36.9 | 109 to 117 s |

The sixth build matches baed4339, but 15 slow hosts once took it 118 s of a W of 120 s. Untried: no limit before the first block if the depot's previous copy was fast.

Extents of an overdue copy may cross the network twice. If every depot with space at a site is overdue, trash elsewhere is purged for the hedge.

## Seeds

The simulations seed the choice of targets; `-target-seed N` selects another sequence. Goroutine order and the choice of sources still vary. In 20 runs
of the package, cases without users varied by up to 1 s (4 s with slow sources), and those with users by up to 12 s, at most 83 s of a W of 100 s.

With 4 fast hosts among 12 slow ones, 1 of 96 seeds missed W: seed 7 took 145 s, and 116 s in an earlier run. Its six first copies all went to slow hosts.
Hedges then try one depot at a time, and after a useless one `nextProbeAt` waits W/8, so only three were tried in 40 s. Omitting that wait when another depot of the
site is twice as fast gave no miss in 96 seeds (at most 115 s). One miss is too little evidence, and it was not run against slow sources, so it was not adopted.
