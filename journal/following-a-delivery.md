# Following a delivery

## Problem

In `bench/hosts deliver`, followers got their first bytes after 6 s, reached their full rate after 16 s, and ended 7 s after the `put`. Their links are no faster than the writers', so
they never recover a delay. [On 200 depots](delivery-timeline-redesign.md) the sites' caches also relayed nearly every remote byte, although each had one reader at its site.

The method was a build that logs every request of the fetch engine: its source, times, bytes and outcome. Unless a row says otherwise, a figure is one run with a bound of 30 s,
on ten cores of a shared machine. Runs of one build differ by about three points.

## Reading extents before they are listed

| Question | Chosen | Rejected, and not built |
|---|---|---|
| How followers learn of an extent | A file update that only the change log in memory records | Registering replicas one by one: each must be sealed, so that still waits for a disk. Gossip among managers: a second feed |
| Permissions | The update creates the pending file, and the feed shows the announcement only while that is readable | No pending file: a poll from an old revision would get the keys of a file that has since moved to a private directory |
| Order with the commit | The commit waits for the file's announcements | A request without a reply, which could start a new pending file after the commit |
| When | All k depots have admitted the extent, one has all bytes, and a quarter has left the writer's site | See below |

A tester (a model) found that a resumed upload kept the pending file, and so showed the keys of a private predecessor. Announcements of an earlier epoch are now hidden.

## Each change's gain

| Work | Change | Before | After |
|---|---|---|---|
| `deliver`, % of the bound (`put`) | Announcing at the first byte of the last replica | 64 (75) | 64 (66): relaying stayed on |
| The same | Announcing at 70% | 64 (75) | 66 (74) |
| The same | Announcing at 50%, the window below, distinct sites, and a cache for each 4 MiB. Not measured apart | 66 (74) | 73 (74) |
| `broadcast`, % of the bound (`put`) | Announcing at 30% instead of 100% of the first remote replica | 60 (73) | 75 (78) |
| `deliver`, MiB relayed after the first 12 s | Only distinct other sites count as a broadcast, with the other changes of that step | 270; 1,500 when relaying stayed on | 4 |
| `deliver -scale 0.7` with five sites of followers | A broadcast needs five other sites instead of three | 55 (57) | 63 (63) |
| `get` of 100 MiB, round trips, median of 8; baed4339 took 30.5 | The window counts bytes that have yet to arrive, not those of unfinished batches | 31.1 | 30.2 |
| `get` of 400 MiB at 1 Gbit/s, round trips, median (worst) of 5 | Units follow a stream's present share of the goodput | 74 (79) | 70 (71) |
| Eight readers of one cache, link times; copies with headers, 2 and 4 runs | A cache is judged only after 32 round trips | 1.43 to 1.64; 1.17 to 1.33 | 1.27 to 1.44; 1.02 to 1.19 |
| The same, 4 runs | That holds for its single requests too; a direct trial is one request, and needs room on most paths | | 1.23 to 1.31; 1.02 to 1.03 |
| `get-slow-depot -duration 20s`, % of the healthy rate, without the case below | The depot estimates its disk's time, so that a reader need not wait to find out | 90, 91, 90, 84 | 102 |

**Why relaying stayed on.** A reader that left a slow cache went to its site's next one, which announced the extent too. Three announcements counted as a broadcast, which turned
relaying on for 30 s, and so made more caches slow. On 200 depots, two sites' caches now relayed 0.5 and 0.7 GB instead of over 20. The third had no replicas, and so idle disks: it relayed 34 GB and
could write 19. A cache therefore also declines while its disk is behind. With that and a fix to placement, the site relayed 1.0 GB, and readers ended within 1.3 s of their writers.

## What failed

- **Announcing before any replica is complete.** Followers reported that they were waiting for depots, and a paused writer would have made those depots look timed out.
- **The step with a cache for each 4 MiB** made eight readers worse than before: 1.42 link times and 1.25 copies. Their first requests went to two caches, one of which started later and was left.
- **Replacing the last streams sooner,** by comparing them with a new stream on an idle link. The last tenth of 400 MiB took 1.3 s instead of 1.5, and the whole no less, in six runs each.
  The replacements get idle connections whose congestion windows are as small. Removed.
- **Wrong guess:** that `lossy` and `new-process` had regressed. Alternating with baed4339, neither differs by more than its runs do.

## Results

Commit 28c0f05a for the first four rows, b6d38bef for the next three, and f07c5bb2 for the last. The rows of `bench/links` with two columns alternated.

| Scenario | Runs | With `-seed 3` | baed4339 |
|---|---|---|---|
| `deliver`, % of the bound (`put`) | 72 (74), 73 (75) | 59 (60) | |
| `broadcast`, the same | 70 (76), 74 (74) | 64 (78) | 59 (66), one run |
| `get-slow-site`; `get-slow-depot`, `-duration 20s`, % of the healthy rate | | 101; 111 | |
| `small-reads`, p99 over idle | 5.0 | | |
| `site-cache -scale 0.2`, eight readers, link times; copies, median (worst) of 3 | 1.27 (1.28); 1.02 (1.02) | | 1.25 (1.58); 1.07 (1.38) |
| `lossy -scale 0.25`, `get`, % of iperf3, the same | 84.8 (83.9) | | 84.2 (84.1) |
| `slow-cache -scale 0.25`, `get` beside slow depots, s | 23.1, 21.5 | | 22.0, 22.9 |
| `watch-depots`, % of iperf3, median (worst) of 3 | 66 (64) | | |

Longer runs have no valid figure. With `deliver -duration 60s`, `broadcast -duration 75s` and `small-reads` side by side on 32 virtual cores, 24 were busy on average: `deliver` reached 55 and 54%,
`small-reads` 11.5 and 6.9, and `broadcast` did not end within 140 s. A third such run timed out altogether. The cores are the likely cause, which was not confirmed.

## Rooflines

**A slow disk (S4).** In `get-slow-depot`, two disks fall to 100 kB/s and a site is lost. In 2 of 8 runs, an extent had exactly those three replicas, and the `get` had 35% and 22% of its healthy rate.
Both disks together need 21 s for its 4 MiB, and the faults begin after 8 s, so even a reader that asked at once and split the extent would reach at most 83%. This one has both disks read all of it,
behind other readers' sections. At the real rates the same disks need 4 s for a section, in a run of 50 minutes.

**Small reads (S7).** They wait in the queues of the links, which CUBIC keeps full, and their p99 is a lost packet. Five plain TCP handshakes in sequence, from the same host, show the floor:

| | Idle: median, p99 | During the delivery | Ratio |
|---|---|---|---|
| Five handshakes with a remote depot | 0.41, 0.41 s | 0.60, 1.71 s | 1.5, 4.2 |
| `cat` of 16 KiB, inside the process | 0.45, 0.48 s | 0.84, 1.88 s | 1.9, 3.9 |
| Its requests to the managers | 0.09, 0.10 s | 0.36, 1.17 s | |

Only 6 of 87 reads needed a second request. A ratio of 1.5 needs bulk transfers that leave the queues short, or fair queueing in the network.

**One client on a long path (H4).** At 10 Gbit/s and 100 ms on an idle machine, 14.5 GB reached 50% without depots and 54% with them. The emulator is the limit there: on ten cores, probes met 110 to 160 ms of
queueing while the link, whose queue holds 50 ms, was half idle. At 2.5 Gbit/s the link is 96 to 99% busy between a start of 2.6 s and a tail of 2.7 s, with and without depots. At 4 Gbit/s and 250 ms, which is the
same bandwidth-delay product, it is about 92% busy, and the start and the tail take 7 and 6 s. The tail consists of connections that a loss has left with a small window.

## Open

- For its first 5 s, a cache accepts every request, to find readers that start together. Followers have about half of their rate meanwhile, and 10 to 20% of the sections of a cold `get` are read from two disks.
- Waiting 32 round trips before judging a cache delays a reader beside slow depots by that time.
- 16,384 files of 64 KiB in memory download at 1,275 (1,145) MB/s against 1,537 (1,312) in baed4339, in four alternating runs on an idle machine. The client takes about 6% more CPU time, and the nodes up to 5%. No function accounts for over 1.5%.

## On an idle machine

`go run ./bench/hosts -duration 60s deliver` on ec21bc6f, with 32 cores to itself, reached 78.7, 81.8 and 82.8% of the bound, and its `put` 81.3, 84.9 and 86.9%.
The host's other tenants took cores during the first run, and during the first run of each column below. These alternated:

| `bench/deliver -workload small` | baed4339 | ec21bc6f |
|---|---|---|
| 8 files of 256 MiB on an SSD, `put`, MB/s | 374, 1,008, 642 | 767, 897, 888 |
| The same, `get` | 738, 2,580, 480 | 1,892, 2,420, 1,150 |
| 16,384 files of 64 KiB in memory, `put`, files/s | 5,074, 10,013, 10,240 | 6,825, 8,962, 9,869 |
| The same, `get` | 8,377, 22,645, 19,160 | 6,565, 19,243, 19,669 |
