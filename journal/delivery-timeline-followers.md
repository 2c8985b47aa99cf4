# Where the time of a delivery goes, with followers that read ahead of the disks

**Question for a cluster:** [the second run](delivery-timeline-redesign.md) on 200 depots delivered 34.4 GB in 91 s, 60% of its limit. Since then, followers read extents while depots still store them,
caches no longer relay what one reader needs, an extent's blocks move in order, idle disks write fills while they arrive, and slow sites no longer relay.
What do these gain on 200 depots with their own kernels and disks, and what is the bottleneck now? One machine cannot answer it: its cores cannot serve 200 depots at these rates,
and all of them would share one kernel and page cache.

## Method

The second run's 221 virtual machines, caps and commands, so [its limits](delivery-timeline-redesign.md#method) apply too. In all 13 runs, every `put`, `get`, `ls` and `cat` succeeded,
and every file's SHA-256 matched at every reader. d8c42787 and 40085a35 alternated, as two pools on the same machines, one of them idle. b6d38bef, with two fixes for what those runs showed, ran afterwards.
**The first run of each commit is cold:** its depots had just started and had measured no rates. The leader was 130 ms from the writers in the first run of the two pools, and 60 ms afterwards.

## Results

The limit is 55.0 s for 34.4 GB, and 13.7 s for 8.6 GB.

| Data | Commit | Last writer | Last reader | Of the limit |
|---|---|---|---|---|
| 34.4 GB | d8c42787 | 84, 83, 75 s | 93.0, 87.9, **89.5** s | 59%, 63%, **61%** |
| 34.4 GB | 40085a35 | 79, 69, 68 s | 82.3, 72.9, **77.4** s | 67%, 75%, **71%** |
| 34.4 GB | b6d38bef | 75, 67, 67 s | 75.6, 67.8, **69.7** s | 73%, 81%, **79%** |
| 8.6 GB, one warm run; 35.9 s in the second run | b6d38bef | 24 s | 26.7 s | 51% |

**40085a35 left out a whole site.** The readers' site 110 ms from the writers got 0.1 GB of replicas in all three runs, and the others 7 to 18 GB. Its first measured rate was low, a slow site with readers
gets no replica, and so its rate never rose. The other 175 disks were saturated, with 5 to 8 GB queued. That site's caches then relayed 32 to 34 GB for 1 GB of hits, and wrote half of it to their disks.
e6f80aa1 tries such sites again, and b6d38bef lets a cache decline unshared reads while its disk is behind. The two were measured only together.

| Warm runs | d8c42787 | 40085a35 | b6d38bef |
|---|---|---|---|
| From 99% sent to the end of a `put` | 9 to 18 s | 6 to 11 s | 6 to 10 s |
| From the end of a `put` to that of its readers | 2 to 17 s | 0 to 10 s | 0 to 3 s |
| Fetched by the caches of a readers' site | 14 to 24 GB | 1 GB at two, 32 to 34 GB at one | 1 GB |
| Written by the disks, for 103 GB of replicas | 107 to 108 GB | 117 to 118 GB | 104 GB |

## The table

The median run of b6d38bef: **69.7 s, against a limit of 55.0 s.** Shares are the mean (maximum) over the machines, until 90% of them had finished.

| Phase | Machines | Half | 90% | Last | Computing | Sending | Receiving | Disk rate used | Stalled on disk | Otherwise waits for |
|---|---|---|---|---|---|---|---|---|---|---|
| Save | 4 writers | 66 s | 67 s | 67 s | 40% (42%) | 96% (98%) | 0% | | 1% (2%) | The last replicas, for 6 to 9 s |
| Store and forward | 200 depots | 62 s | 64 s | 67 s | 36% (64%) | 48% (92%) | 27% (37%) | 78% (99%) | 73% (97%) | Work, at the two farthest sites |
| Follow | 12 readers | 66 s | 69 s | 70 s | 60% (68%) | 0% | 83% (85%) | | 0% | The first data, and the end of the `put` |
| Commit | 5 managers | | | | 38% at most | | | | 4% at most | |

| From second | 0 | 5 | 10 | 20 | 30 | 40 | 50 | 55 | 60 | 65 |
|---|---|---|---|---|---|---|---|---|---|---|
| The writers send, of 625 MB/s, with packets that are then dropped | 529 | 692 | 693 | 696 | 730 | 716 | 681 | 425 | 26 | 0 |
| The disks write, of 2,097 MB/s | 642 | 1,465 | 1,738 | 1,778 | 1,779 | 1,797 | 1,836 | 1,830 | 751 | 3 |
| The readers receive, of 1,875 MB/s | 315 | 1,039 | 1,716 | 1,850 | 1,814 | 1,838 | 1,867 | 1,861 | 1,055 | 17 |

From a reader, as a new process, `ls` took 342 ms (slowest 1%: 750) and `cat` of 16 KiB 650 ms (1,608) during this run. Before it, their medians were 170 and 357 ms.

## Why the last ones were last

| Seconds | Above the limit | What happens |
|---|---|---|
| 0 to 61 | 6 s | The writers' links are full after a few seconds, and from 10 s the readers' too. The four had sent 99% after 58 to 61 s |
| 61 to 67 | 6 s | The disks drain 2 GB of queues until 64 s. After that at most three disks are busy, and the `put`s wait for their last replicas and commits |
| 67 to 70 | 3 s | Nine readers ended within 0.5 s of their writers. The last ran on a machine that lost a tenth of its core time to other guests |

## What stands in the way

The writers' and readers' links are now the limit for most of the run. What remains is at its two ends.

1. **A `put` ends 6 to 10 s after it has sent 99%.** The disks of five sites are saturated while those 200 and 250 ms away write at 60% and 45% with no queue. With equal shares the queues would be shorter.
2. **A cold start costs 7 s.** Each writer sent about 80, 20, 50, 50 and 95 MB/s of its 156 in the first five intervals of 2 s. In warm runs the readers still lose 6 s in the first 10, which their links cannot regain.
3. **A writer still overloads its link:** it has about 1,200 connections open, and TCP retransmits 11 to 13% of its bytes.

## Delivery by rule

Three rules, one for each readers' site, were added before the `put`s at b6d38bef. **It took between 456 and 496 s until `du --by-site` showed everything at all three,** where a site's disks need 131 s.
The `put`s ended after 65 s, and two sites were complete after about 290 and 365 s. The readers ran their small requests until 300 s, and then downloaded the files until 388 s.

- **A site with any user transfer gets one copy above k at a time.** The third site received 6 to 26 MB/s until the last reader had ended, and about 180 MB/s afterwards. `computeWindow` gives
  a busy site the initial window, whatever its number of depots, and a `cat` of 16 KiB makes it busy for 2 s. No run without the small requests confirms this.
- **Three rules make six replicas,** also of an extent that is already at the three sites. 42 GB went to sites without a rule, most of it before the third site's copies.
- **The `put`s gave the rules' sites 15 GB each,** as without rules. Their disks were saturated, so a preference could only have slowed the `put`s.

## Two sites lost at peak

As in the second run, but on a cold pool with a repair window of 4 minutes. The partition began after 33 s and did not end. One run of each:

| Commit | The `put`s end | Nothing at risk | Copied | Rate of repair, of 1,573 MB/s | Read by the disks from 90 s to the repair's end |
|---|---|---|---|---|---|
| 40085a35 | 99 to 102 s | About 117 s | 5.8 GB | Under 100 MB/s until 105 s, then up to 350 | 870 to 1,300 MB/s |
| 63d72fd3 | 89, 92, 95 and 111 s | About 125 s | 6.8 GB | Under 130 MB/s until 100 s, then up to 420 | Under 30 MB/s until 120 s |

**Repair ends well within its window, but never at the disks' rate.** It is paced while users are active, and afterwards at most 70 of the 150 disks write.
The reads are mostly the audit, which in so short a window re-reads every replica every 2 minutes. Since [dc65042d](repair-balance.md) it waits for the repair.
The second run had the default window, so this does not explain its reads.

The loss now costs 20 to 35 s, against 10 s in the second run. The `put` that took 111 s had sent 99% after 68 s, and still waited for its last file at 100 s, with its own link idle and most disks too. The cause is not known.
