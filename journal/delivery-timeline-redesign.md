# Where the time of a delivery goes, after the data path's redesign

**Question for a cluster:** [the first run](delivery-timeline.md) on 200 depots reached 10% of its limit, because most disks were idle. Placement, replication,
reads and a depot's disk access have changed since. Do they now use 200 disks at once, what is busy instead, and what does the loss of two sites at peak cost?
One machine cannot answer it: its cores cannot serve 200 depots at these rates, and all of them would share one kernel and page cache.

## Method

The first run's 221 virtual machines, caps and commands, recorded with `bench/timeline`. A writer saves 8 or 32 files of 256 MiB, and 50 or 200 of 16 KiB, of new random data from a cold
page cache. In all eight runs, every command succeeded and every file's SHA-256 matched at every reader. Limits of the comparison:

- **The data is not full size.** No depot held over 0.8 GB, so readers were served from page caches, and the disks have no seeks. A reader that lags further would compete for the disks.
- The release was not run again. The readers' sites are 40, 60 and 110 ms from the writers, and the others 130 to 250 ms; the first run did not record its pairs.
- The leader is now 130 ms from the writers, at a site without clients. In the first run it was at their site, so the small requests of the two are not comparable.
- Traffic passes through tunnels that use the machines' cores, so the CPU column is too high. The processors differ between machines.

## Results

The limit is each writer's bytes through 156 MB/s: 13.7 s for 8.6 GB, and 55.0 s for 34.4 GB. The disks need 12.3 and 49.2 s for three replicas.

| Data | Commit | Last writer | Last reader | Of the limit |
|---|---|---|---|---|
| 8.6 GB, the first run | baed4339 | 143 s | 143.7 s | 10% |
| 8.6 GB | 31fa778b | 30 s | 35.7 s | 38% |
| 8.6 GB | aad3a183 | 29 s | **35.9 s** | 38% |
| 34.4 GB | 31fa778b | 83 s | 85.7 s | 64% |
| 34.4 GB, three runs | aad3a183 | 83, 78, 81 s | 96.7, **91.2**, 89.9 s | 57%, **60%**, 61% |
| 34.4 GB, [two sites lost](#two-sites-lost-at-peak) after 32 s | 31fa778b | 91 s | 95.7 s | 57% |
| 34.4 GB, without site caches | aad3a183 | 77 s | 80.4 s | 68% |

| At 8.6 GB | baed4339 | aad3a183 |
|---|---|---|
| Depots of a site that hold replicas, of 25 | 8 to 12 | 23 to 25 |
| The fullest depot's share of its site | 18 to 25% | 4 to 5% |
| Sent by the writers | 18.2 GB | 9.6 GB |
| Written by the disks, for 25.8 GB of replicas | 53 GB | 28.2 GB |
| From 99% sent to the end of a `put` | 35 to 53 s | 5 to 10 s |

## The table

The median run of 34.4 GB: **91.2 s, against a limit of 55.0 s.** Shares are the mean (maximum) over the machines, until 90% of them had finished.

| Phase | Machines | Half | 90% | Last | Computing | Sending | Receiving | Disk rate used | Stalled on disk | Otherwise waits for |
|---|---|---|---|---|---|---|---|---|---|---|
| Save | 4 writers | 75 s | 78 s | 78 s | 38% (42%) | 88% (90%) | 0% | | 1% (2%) | The last replicas, for 12 to 16 s |
| Store, forward and cache | 200 depots | 84 s | 87 s | 89 s | 35% (67%) | 50% (99%) | 32% (60%) | 59% (73%) | 57% (72%) | Work, after 70 s |
| Follow | 12 readers | 88 s | 91 s | 91 s | 49% (55%) | 0% | 65% (70%) | | 0% | The first data, and then the links of their site's depots |
| Commit | 5 managers | | | | 28% at most | | | | 1% | |

| Request from a reader, as a new process | Before: median, slowest of 72 | During the run: median, slowest 1% of 480 | With two sites lost, of 550 |
|---|---|---|---|
| `ls` | 337, 697 ms | 299, 686 ms | 253, 1,512 ms |
| `cat` of 16 KiB | 871, 1,311 ms | 848, 1,670 ms | 776, 1,941 ms |

The requests before this run overlapped the purge of the previous one. On the new, idle cluster they took 259, 348 ms and 752, 1,066 ms.

| From second | 0 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 |
|---|---|---|---|---|---|---|---|---|---|
| The writers send, of 625 MB/s, with packets that are then dropped | 534 | 665 | 709 | 702 | 711 | 667 | 122 | 0 | 0 |
| The disks write, of 2,097 MB/s | 826 | 1,553 | 1,629 | 1,659 | 1,659 | 1,703 | 1,261 | 155 | 473 |
| Disks at 80% or more, of 200 | 1 | 84 | 97 | 106 | 106 | 118 | 10 | 0 | 18 |
| The readers receive, of 1,875 MB/s | 131 | 1,203 | 1,540 | 1,463 | 1,348 | 1,269 | 1,414 | 1,480 | 769 |

## Why the last ones were last

No machine failed, and the last of each role ended within 2 s of its 90%. The 36 s above the limit are in three stages, which all machines pass together:

| Seconds | Above the limit | What happens |
|---|---|---|
| 0 to 66 | 11 s | The writers' links are full. The four had sent 99% after 59 to 66 s |
| 66 to 78 | 12 s | The depots' disk queues drain until 70 s. After that at most 15 disks are busy |
| 78 to 91 | 13 s | The readers catch up. Each ended 5 to 18 s after its writer, and about 50 depots were sending at their link's rate until 78 s |

## What stands in the way

Machines are now busy for most of the run: the writers' links, the disks, and the links of the depots at the readers' sites. Managers and cores are not the limit.

1. **Site caches relay bytes that have only one reader at the site.** Each site's caches fetched 21 to 24 GB of the 34.4, and its depots sent 700 to 810 MB/s of their 781 from 40 to 80 s.
   One run with the caches off (`--bwlimit 10GB` on those depots) took 80.4 s instead of 89.9 to 96.7, and its readers ended 2 to 5 s after their writers.
   At 31fa778b the caches fetched only 8 to 14 GB. The read path is the same in both commits, every node was restarted in between, and the cause of the difference is unknown.
2. **Each `put` ends 12 to 16 s after it has sent 99%,** and at 8.6 GB 5 to 10 s. A disk needs 1.6 s for an extent of 16 MiB, and the queues still held 2 GB after 64 s, up to 84 MB on one depot.
   From 70 to 78 s nearly all disks and the writers' links are idle. Nothing records which extent a `put` waits for, so the cause of that part is not measured.
3. **A writer overloads its own link.** It had 2,800 to 8,000 connections open to the 200 depots, with data queued on 150 to 400, and TCP retransmitted 15 to 24% of its bytes.
   The link stayed full, so this costs little time here, but it would cost others on a shared link. A real switch may drop differently than this cap does.
4. **Readers start about 10 s late,** and receive nothing in the first 5 s. Their links are no faster than the writers', so they cannot regain that.

## Two sites lost at peak

The leader's site and another without clients, with 50 depots and two managers, were partitioned from the rest after 32 s, until the end. The run took 95.7 s instead of 85.7 s.
A new leader was elected within 3 s, and no request failed. The writers' rate fell to about a tenth from 46 to 52 s, and the readers' by a third for 20 s.

**Repair was not complete at the end, and had nearly stopped copying.** Over 280 files had extents at fewer than three reachable sites. From 84 to 95 s the 150 remaining disks
read 1,300 to 1,500 MB/s and, after 86 s, wrote under 40 MB/s. They read 27 GB in this run, and under 2 GB in each of the others. The likely cause, not confirmed, is that delisting a lost replica
re-reads the survivors, and that this starts before the other extents are repaired. The partition ended then, so the time to repair is not measured.
