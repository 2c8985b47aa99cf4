# Rates of the last hour, and the limiting link or disk

## Problem

The dashboard showed only the rates of the last heartbeat. Five seconds after a transfer it had no trace of it, and a site at 1% of its rate was the only one with
traffic at the end, so it looked like the busiest. `put` could name only `--bwlimit` and the CPU.

## Where the history is

| Option | Cost | |
|---|---|---|
| In heartbeats, with a ring on each manager | Every depot's samples to every manager, also when nobody looks. A restarted manager has none | Not built |
| On the depots, collected by the leader | A further service, and the leader's connections and memory | Not built |
| **On the depots, collected by the viewer** | 3,600 samples of about 120 bytes on a busy depot. One request to each depot for a collection | Chosen |

Heartbeats are unchanged. A depot asks a manager for probe targets after 1, 3, 9... seconds, and then hourly. At an estimated 6 KB for a connection, that is 13 kbit/s for
1,000 depots. The dashboard collects in the background, every 2 s plus 20 ms for each depot. With synthetic rates of 1,000 busy depots the overview has 176 KB and takes 23 to 38 ms.

## What shows a limit

Waits for a disk and for a depot's rate limit are timed where they happen. A link is harder: **a depot that waits for bytes cannot tell why.** A pull runs while its source
still receives, so every hop of a chain waits for the writer's link. The kernel's round trips on the data connections cannot separate the links of a path either. So a busy
depot or client times TCP handshakes with three hosts of its own site and with four other sites, as [the link layer](link-layer.md) does for its stream limit.

`go run ./bench/hosts -duration 12s limits` caps one resource after another in six sites of three depots, and compares the names with the emulator's busy times.
A name is false if the resource was busy for under 70% of the named time. A resource is missed if it was busy for 80% of a case and not named.

| Step | What was wrong | Gain |
|---|---|---|
| All probes of a round at once; a flag needs two seconds in a row; the median over a site's depots | Nothing on pinned cores. A site at 1% was named for only 4 of its 10 s | |
| Probing for 10 s after a depot's last transfer | With 40 sites and an emulator that was starved of CPU, about 21 other sites were named, some at 0 B/s | None: 3 of 7 s. Removed |
| Probes 100 ms apart, only while transfers run | The client's own link was missed in 2 of 2 runs, probably because its later probes took their base under load. The site at 1% was missed in 4 of 4 | 0 other sites in one such run |
| A first round without spacing, and the host's and the site's time added up | | The client's link in 5 of 5 runs |
| No rule of two seconds. A bit for each second, and a vote of the depots in each | Placement gives a slow site single trials, on one depot after another, so no depot saw more than a part | The site at 1% in 3 of 3 runs, but the starved run named about 28 other sites again |
| A saturated disk's rate from its queue | The kernel counts a write when it enters the page cache, so a disk of about 0.6 MB/s had 314 B/s | The right order of magnitude; 1.1 to 1.4 times the cap with equal disks |

## Result

One run each with `-seed 0`, `-seed 7` and `-seed 11 -loss 0.001`, on four pinned cores. Only the last network was not used while tuning. The time that a depot's link needs was then still 3 s.

| Capped | `limited_by` is right | Named by `status --rates` | Named falsely |
|---|---|---|---|
| Nothing but `--bwlimit` | 1 of 3; empty in the others, whose start and tail took over 15% | Nothing | 0 |
| The client's link, for `put` and `get` | 6 of 6 | Nothing, since no depot uses it | 0 |
| The client's site, for `put` and `get` | 6 of 6 | 6 of 6 | 0 |
| A site at 1% that the upload can avoid | 3 of 3: the writer's link | 3 of 3, in first place | 0 |
| A site that the upload needs | 3 of 3 | 3 of 3 | 0 |
| Three depots' links; three disks | 3 of 3; 3 of 3 | 9 of 9; 9 of 9 | 0 |
| The source's disk | 3 of 3 | Nothing | 0 |

**What is still wrong.** A queue that all paths share is charged to every site. Ignoring the seconds in which most sites report one would remove that, but also hide a slow
site in a pool whose links are all full. A link without a queue of 5 ms is not seen. A link that is full for two hours on end becomes its own base. A site's rate omits its clients'
direct connections, so a link that they fill looks slower than it is.

## The list of damaged files

The filter and the export read all pages and select in the client, which needs no change in the managers and is exact at any size. With 30,000 lost files that takes 2.8 to 5.4 s on a busy
machine, so a filtered page refreshes less often. The count of lost files is the rank of the first file that is only at risk.
