# Moving an extent's blocks in order

## Problem

An extent was listed about 9 s after it was opened, and a `put` ended long after its link fell idle. A trace of every hop in `bench/hosts -duration 30s deliver` gave these medians:

| Stage | Seconds | Cause |
|---|---|---|
| The first replica has all bytes | 3.5 | About ten extents share the client's link |
| Each further replica | 1.2 and 1.1 | Ranges of a quarter or an eighth of the extent arrived side by side, so the next depot waited for the slowest |
| The disk | 2.7 | It starts only on a complete extent, and so began the run one pipeline late |

The last extents waited for a slow site's link (7 to 10 s), for the longest disk queue (3 to 4 s), for one stalled connection (4 s), or were batches of small files, whose chain starts only after the first sync.

## Fewer extents in flight gain nothing

Single runs of the `put` of `disks -duration 20s`, on ten cores of a busy machine. Runs of one build differ by about 1 s.

| Variant | An extent's time, s | `put`, s |
|---|---|---|
| Unchanged | 7.6 | 27.9 |
| The client sends to 1.5 times the depots that fill its link, not 3 | 4.7 | 28.3, 27.2 |
| Once as many, and a window of 1.5 s | 4.2 | 30.4 |
| Ranges start only while under 0.7 s of the rate is in flight | 5.6 | 33.0 |

The link loses what the tail gains. When one extent ends, CUBIC does not speed the others up, and a new one needs eight round trips. A limit that follows the rate also traps it.
With followers, a window of 1.6 s and a slower start gave a `put` of 29.3 s against 28.5. Forty sites gained nothing from a least window of 12 MiB.

## Chosen: extents stay side by side, and every stage takes their blocks as they arrive

| Change | Measured on | Before | After |
|---|---|---|---|
| Pulls of a 16th of the extent, four at a time | The last replica's lag behind the first, s | 1.0 to 2.0 | 0.3 to 0.5 |
| The same | `outputs-depots`, `put`, s | 31.6 | 24.7. With eight at a time, 30.6 and 29.8 |
| An idle disk writes a fill's first blocks, alone | The `put` above, s | 27.9 | 27.3, with 1,600 seeks per GB instead of 930 |
| The same once the client's ranges are in order too | From the link's last byte to the end, s | 4.9 | 3.9 |
| A slow site is no relay, and counts twice near the end | Runs above whose last extent was at a slow site | 2 of 9 | 0 of 6 |
| A slow disk's replica is duplicated while the link is busy too | `put-slow-depot`, % of the healthy rate | 88 | 100 |
| All of these | The `put` above, s; a writer's connections | 27.9; 276 | 26.2; 223 |

The repeat of a late range, the smaller last ranges and the priority of short writes were not measured apart. A writer still retransmits 4% here. On 200 depots it had 1,000 connections and
retransmitted 8 to 10%, against 2,800 to 8,000 and 15 to 24%. Much of the gain in `outputs-depots` came from its two commands falling out of step, which is chance.

## What failed

- **Slow sites never relay.** The simulated forty sites fell from 93% to 84%, because their bound needs every uplink. The rule now applies only while the fast sites without a writer outweigh those with one: 92%.
- **A repeated range ended its hop.** The cancelled write had completed the fill, so the repeat found none. That answer is now ignored.
- **Sending a batch of small files to a second depot while the first waits for its disk.** It met another queue. Short writes now pass the long ones instead.
- **Duplicates for any long disk queue.** The original nearly always won, and on a shared SSD they added 9% to the bytes. Only a disk with under a quarter of the usual rate is now left early.
- **Four pulls of 256 KiB on every path.** With `-seed 7`, whose round trips reach 250 ms, a pull took up to 18 s, and `deliver -duration 40s` 88 s and more, against 78 to 92 s before.
  After a second, a pull now runs up to eight streams, and its requests grow with the round trip. One run on another machine then took 68 s. Some pulls from followers' sites still took 20 to 29 s,
  even on idle links; the cause was not found.
- **Announcing extents to followers before a replica is complete** gained 0.4 s of 30.

## A site that seems slow gets too little to show more

On 200 depots, one of eight equal sites received 0.1 GB of its 13, and the two farthest took 40 s to reach their disks' rate. A site's rate is a lower bound, but the draw, the admission and the rule for readers
all took it for the limit. A long upload now doubles the assumed rate each second while the site's queue is short. In the simulation, with two of six sites slow for their first 6 s,
a run went from 80% of the bound to 92%. On the 200 depots that site then held 14.7 GB, and a cold delivery took 75.6 s instead of 82.3.
Probing every site whose queue is at most 1.5 times the mean cost the simulated forty sites seven points, so that applies only while disks are the limit. Short uploads do not probe, and can still lock a site out.
Treating an idle site as unknown was rejected: it would give a slow site with readers 10 s of work at each trial.

## A shared SSD looked like a hard disk

Each of twelve depots on one SSD measured about a twelfth of its rate, and so scheduled it like a hard disk. `bench/deliver -workload small -file-size 256MiB -size 2GiB`, MB/s, on a disk that others used too:

| The release | Slow mode, with early writes | Without them | Fast mode forced | By the device's counters |
|---|---|---|---|---|
| 502 to 644, apart from three disturbed runs | 397 to 465 | 438 to 601 | 611 to 694 | 567 and 578, apart from two |

The kernel's counters of the device now decide too. They are divided by the time on the clock, since some kernels undercount the busy time of a hard disk.

## Limits that were measured

| Work | Result | What bounds it |
|---|---|---|
| `long-put`, 100 ms, 2.5 Gbit/s, 20 s | 78% and 62%; with local depots 75% and 71% | At 1 Gbit/s the link is 99% full between a start of 2.2 s and a tail of 3 s |
| `writers -scale 0.5 -duration 20s`, a new cluster, before these changes to placement | 57% | The links are about 85% busy, also with acknowledgements, retransmissions and 9% of duplicates. The fast sites are half idle for the first 10 s |
| `peak -scale 0.5 -duration 10s` | 26%, and 29% before | Not examined |
| `shard-tree -scale 5 -duration 8s`, `put` on 4 and 8 hosts | 3.3 and 6.3 times one | Each shard fills its link as one host does, but eight shares had 120 to 166 MB |
