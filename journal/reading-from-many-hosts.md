# Reading from sites of many hosts

## Problem

The engine measured sites, and took a site for one host. A `get` reached about 50% of its link when each depot had a sixth of that link, and 53% on hard disks. It cut an extent
into requests of 256 KiB to 4 MiB for up to three disks, and had at most 256 MiB in flight. [On 200 depots](delivery-timeline.md), site caches wrote 18.7 GB that nobody read again,
to the disks that replicas waited for.

Figures are from `bench/hosts` on five cores of a busy machine. Unless a range is given, each is one run with a bound of 15 or 20 s, in which starting and ending cost about 4 s.
Its disks have a 40th of the real rate and its extents 4 MiB, so one turn of a disk takes 0.85 s, and the first 64 MiB in flight are a much larger part of a run than they would be.

## Decisions

| Question | Chosen | Rejected, and not built unless it has a figure |
|---|---|---|
| Long reads of a disk | Requests stay at 4 MiB. All for one 16 MiB section go to one replica, and ask it to read ahead | Requests of 16 MiB or whole extents: they need 2 GB of buffers on a lossy link, or writes of single blocks, and make a long tail |
| Many disks at once | The batcher interleaves the pieces of 16 or more sections | One stream for each extent: an interrupted download on a slow link would lose gigabytes |
| Choice of depot | A meter for each depot beside its site's. The depot's goodput is divided by its streams | Loads that depots report: a reader touches each of 200 depots too rarely |
| A queue on a depot's own link | Probes go to an idle depot of the same site | Probing the depots in use, where one stream fills the link and lowers the limit for all |
| A long wait for a disk | A second request, after three times the usual wait | Leaving at the first report; cancelling instead of duplicating. See below |
| A cache on a busy disk | It neither writes nor relays, unless the bytes are shared | Writing in the gaps, and relaying always. See below |
| Buffers | 32 round trips of the measured goodput, between 320 MiB and a quarter of the memory | A larger constant, which every gateway and mount would fill |

## Each change's gain

| Work | Change | Before | After |
|---|---|---|---|
| `disks`, `get`, with replicas on few depots | Meters for depots, interleaved sections, read-ahead. Not measured apart | 53% | 73% |
| `slow-cache` of `bench/links`, `get` beside slow depots | The same | 17.8 s | 13.7 s |
| `get-slow-site`, requests that left a queue | A bulk request waits three times the usual time. Replicas were spread in the same step | 432 | 33 |
| `get-slow-*`, extents that two disks read | The wait for its own disk does not count against a section's replica | 98 of 256 | 46 of 265 |
| `deliver`, bytes that disks moved over the replicas | The cache writes only after an idle gap; then not above 15% utilization | 1.20 | 1.04 |
| `deliver`, the writers' steady rate | No cache at all, as a bound; `put` alone had about 75% | About 55% | About 72% |
| `deliver`, bytes that caches relayed, of 1,250 MB from other sites | A busy cache declines what is not shared | All | 125 MB |
| The same, declined requests | A reader then asks only for the start of every second extent | 1,200 | About 180 in a `get` of 700 MB |
| `shared-get` of 60 s, eight readers: bytes on the link over the remote bytes | The cache accepts everything for the first 5 s | 1.76, 1.94 | 1.19 |
| `long-get-depots` at 2.5 Gbit/s and 250 ms, 9 GB | The cache does not divide its reader's requests | 44.6 s | About 42 s |

## What failed

- **Leaving a queue when another replica looks faster.** A depot reports a wait during its own turn too, and an unused replica always looks fast. Readers left 79 of their 84 requests
  to local disks, and the caches then asked the same disks again.
- **Cancelling the waiting request.** With two slow disks and a lost site, a reader gave up its turn for the lost one, and paid 25 s. The first request now stays until another delivers.
- **Writing the cache in gaps of 2 s.** A disk that is half busy has such gaps, and each write then delayed the next read by a whole turn.
- **Comparing a cache's request with the site's other caches.** In a broadcast, requests wait for peers for very different times. The simulated lag rose from 3.0 s to between 3.4 and 21.6 s.
  The comparison now applies only while the link has room, and the lag is 2.9 to 3.7 s, as before.
- **Leaving a slow local depot only with a backlog of unstarted bytes.** The smaller window leaves none, so `slow-cache` took 23 and 82 s, against 17 and 20 s without depots.
  Without that condition it took 15.9 s against 14.5. Followers keep it, because their simulated lag rose to 8 or 9 s without.
- **A backlog of 256 MiB in every cache.** Depots took 2.9 CPU s/GB for a `get` on loopback instead of 2.3, so the larger size applies only while the disk is not written.
  They then took 2.8 against 2.9. The reference moved as much as the difference, so the gain is uncertain.
- **Declining at once.** The first of eight readers went direct, and the second made the cache load the same extent. All early extents crossed the link twice.
- **Bypassing a local depot only at eight times its rate while the link is full.** It changed nothing (1.94 against 1.76), because the cause was the one above. Removed.
- **Wrong guess:** that the caches' cost was their disk writes. Without writes they still took the depots' links, which carry each relayed byte twice.

## Broadcast

Followers still read an extent only once it is listed. In the simulator, their lag behind the last extent is 2.4 to 3.3 s for a run of 115 s, as it is for one of 30 s. So reading earlier would gain a
fixed few seconds of a long run, and it was not built. `bench/hosts broadcast` has a fifth of the real rates. There the first extents were listed after 12 to 22 s, because the writer's
first 128 MiB cross its link side by side. Followers with the writer's rate never recover that, and their links were 60 to 90% full afterwards.

## Short downloads

`bench/links new-process`, changed to repeat its `get` of 100 MiB four times, on seven cores of a busy machine. The batcher checked its window only when a batch ended or the stream limit rose.
The first 64 MiB end together, so the rest started late. It now checks every 20 ms too.

| Variant | Downloads | Round trips, median (worst) |
|---|---|---|
| Before the redesign | 12 | 28.7 (32.9) |
| A check when a batch ends | 8 | 40.0 (41.3) |
| A check every 20 ms | 12 | 32.4 (45.5) |
| A minimum window of 256 MiB instead; not kept: in one run, eight readers of a site cache took 1.75 link times and 1.55 copies | 4 | 28.9 (41.3) |

A host's first `get` took 28 to 33 round trips in all variants. With the periodic check, `disk-readers` reached 81% against 80%, in one run each.

A `get` of 1 kB is unchanged. It took 5.4 to 5.7 round trips in 11 of 12 downloads, against 17 of 18 before, and 7.6 in the others; a disturbed series is left out. The scenario times only a host's second `get`,
which probably pays two round trips for handshakes when the hints lack the chosen depot.

In `site-cache -scale 0.2`, eight readers took 1.32 and 1.40 link times and 1.07 and 1.04 copies, against 1.28 and 1.26 link times and 1.02 and 1.00 copies before the redesign. One run with the periodic
check took 1.27 link times and 1.14 copies. The extra copies may grow with the window, and so with the periodic check.

## Open

[Following a delivery](following-a-delivery.md) has the later changes, which include reading unlisted extents.

- A follower beside depots that are slow but have idle disks may stay with them, by the condition above.
- Local reads raise the goodput from which the window and the stream limit follow. Eight readers on a slow link had most of a run in flight, and a request of 1 MiB took 15 s.
- On a long path each section starts on a cold connection. About 30 round trips pass until a `get` has its full rate, and the last request takes 12 more.
- An extent whose replicas are all on slow or lost disks waits for a whole section, even if the reader lacks only a part.
