# Where the time of a delivery goes

**Question for a cluster:** with 200 depots that each have their own kernel, disk and link, which machines are busy during a delivery, and
what do the others wait for? One machine cannot answer it, because all its depots share one page cache, one disk and the same cores.

## Method

One run of baed4339 on 221 virtual machines, recorded with `bench/timeline`. The pool has the main job's full shape: eight sites of 25 depots, five managers, four writing hosts
at one site, and four following hosts at each of three others. **The data is not full size.** The machines have 25 GB of free disk each, so rates are a twentieth of the real
ones, and the run has 8.6 GB. A run this short overweights the start and the tail.

| Part | Cores | Limit |
|---|---|---|
| 200 depots | 1 | A disk of 10 MiB/s (`dd` measured 9.3 MB/s) without seeks, and a link of 250 Mbit/s |
| 4 writers, 12 readers | 4; 3 | 1,250 Mbit/s each |
| Between sites | | 40 to 250 ms, CUBIC, MTU 60,000 |

Each writer saved eight files of 256 MiB and 50 of 16 KiB of new random data, with the defaults. Each reader followed one writer, and every file's SHA-256 matched.
Traffic passes through tunnels that use the machines' cores, so the CPU column is too high. The processors differ between machines.

## The table

**The delivery took 143.7 s. The limit is 13.7 s, so it reached 10%.** Each writer must send 2.15 GB through 156 MB/s. The disks need 12.3 s for three replicas.
Plain TCP with 32 streams moved the same bytes from the writers in 15.5 to 16.9 s.

Shares are the mean (maximum) over the machines, until 90% of them had finished. A depot has finished once it has moved 99% of its bytes.

| Phase | Machines | Half | 90% | Last | Computing | Sending | Receiving | Disk rate used | Stalled on disk | Otherwise waits for |
|---|---|---|---|---|---|---|---|---|---|---|
| Save | 4 writers | 137 s | 143 s | 143 s | 20% (23%) | 22% (23%) | 0% | | 0% | The few depots in use |
| Store, forward and cache | 125 depots | 115 s | 137 s | 141 s | 18% (41%) | 15% (59%) | 11% (33%) | 27% (93%) | 23% (90%) | Work |
| Nothing | 75 depots | | | | 5% (6%) | 0% | 0% | 0% (1%) | 0% | Work |
| Follow | 12 readers | 141 s | 143 s | 144 s | 15% (16%) | 0% | 10% (11%) | | 0% | Their writer: each ended within 6 s of it |
| Commit | 5 managers | | | | 24% at the leader | | | | 0% | |

| Request from a reader, as a new process | Idle: median, slowest of 72 | During the run: median, slowest 1% of 594 |
|---|---|---|
| `ls` | 194, 376 ms | 205, 413 ms |
| `cat` of 16 KiB | 365, 1,149 ms | 455, 1,879 ms |

| Seconds | 0 to 20 | 20 to 40 | 40 to 60 | 60 to 80 | 80 to 100 | 100 to 120 | 120 to 140 |
|---|---|---|---|---|---|---|---|
| The writers send, of 625 MB/s | 36 | 210 | 301 | 284 | 75 | 2 | 1 |
| Disks at 80% or more, of 200 | 1 | 12 | 36 | 44 | 24 | 8 | 12 |

## Why the last ones were last

The machines all end together, so the tail between machines is short. The tail is inside each `put`: **all four had sent 99% after 90 s, and took 35 to 53 s for the rest.**
No machine failed. In the last 35 s, the most loaded depot of the writers' site was stalled on its disk for 94% of the time, while most disks were idle. A manager's
sweep of another depot there timed out. Each `put` printed "Waiting for a manager: no reply" three or four times, although the managers were not busy; commits that wait for such a depot are the likely cause.

## What stands in the way

The machines mostly waited, so coordination must change, and not the cost of a byte.

1. **Sites widen slowly, and stop at a third.** After 20 s, ten disks were in use. In the end 8 to 12 of a site's 25 depots held replicas, and its fullest had 18 to 25% of them.
2. **The tail** is a third of the time. Nothing moves work off a depot whose disk has a long queue.
3. **The writers sent each byte 2.1 times,** 18.2 GB for 8.6, because they sent replicas themselves that depots should have pulled.
4. **Disks wrote twice what the replicas need:** 53 GB for 25.8. The readers' site caches took 18.7 GB, on the disks that replicas wait for, although each byte had one reader at its site.

**Wrong guess:** that one depot of each site would take everything, which would have needed 5 minutes. That happens behind a slow link. A slow disk does make clients move on, but late.
