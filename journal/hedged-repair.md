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
same tests were run on baed4339, once each. They show the seconds from the loss until every extent is at k. Target choices are random.

| Case | W | baed4339 | Now |
|---|---|---|---|
| Two depots of 0.4 MB/s and one of 6 MB/s at the only site | 60 | 133 | 53 |
| One extent at a depot of 0.1 MB/s, and a fast one joins its site | 60 | 173 | 17 |
| 4 fast hosts among 12 slow ones | 120 | Over 480 | 57, 69 |
| 15 hosts of 0.3 MB/s | 120 | 136 | 82, 83 |
| 20 depots behind 2 MB/s, which needs 55.7 s | 60 | 61 | 56, 57 |
| Sources that need 92 s, and 12 idle sites | 60 | Over 240 | 165, 166 |

## What failed

- **Hedges at fixed times** (W/4, W/2, 3W/4) were not built: a copy that starts after 3W/4 would get none, and one that is on time would.
- **A hedge that frees its sources once it is overdue itself.** With slow sources a new one started every 5 s, and nothing ended within 4 W.
  Useless hedges are now cancelled, and the next to an unknown depot waits.
- **Each depot with a window of 16 MiB.** A slow depot got its second batch while the first had 30 s to go. That batch got no block within 5 s,
  and its failure gave the whole site a penalty. On the shared link, the site's window went out as batches of 5 MiB to six depots at a time: 63 to 68 s.
  A new batch now needs a queue of under about 2 s, at the depot and at the site, or a slot.
- **As many streams as the link layer allows.** On a slow link every stream looked late, and a late one made room for another. Repair now uses the
  limit of uploads, two streams for a batch while the path has a queue, and late streams that still deliver count toward it.
- **Open:** below about 100 kB/s for each stream, the fetch engine still replaces streams needlessly, as the last row shows.

## Cost

Extents of an overdue copy may cross the network twice. If every depot with space at a site is overdue, trash elsewhere is purged for the hedge.
