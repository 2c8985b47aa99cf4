# Where the time of a delivery goes, beside the release

**Question for a cluster:** [the third run](delivery-timeline-followers.md) on 200 depots delivered 34.4 GB in 69.7 s at b6d38bef. The data path has changed since, and the release never ran
in alternation on the same machines. What does the final code reach there, beside the release, with two sites lost, and when it delivers by rules?
One machine cannot answer it: its cores cannot serve 200 depots at these rates, and all of them would share one kernel and page cache.

## Method

The [first run's](delivery-timeline.md#method) layout of 221 virtual machines, its caps and its commands, on new machines, so [the same limits](delivery-timeline-redesign.md#method) apply. The final code is bca1142d.
In all 20 runs, every `put` and `get` succeeded, every file's SHA-256 matched at every reader, and none of the 19,376 `ls` and `cat` commands beside them failed. The scripts were written anew, so some details may differ from the earlier runs:

- The sites are 40, 60, 110, 130, 160, 200 and 250 ms from the writers. Between two of them, the round trip is the difference of those figures plus 30 ms.
- Managers have two cores each. The leader was 130 ms from the writers, and 110 ms in the runs with rules and with mixed sizes.
- Each commit is its own pool on the same machines, and up to two other pools were idle meanwhile. An idle pool took about a seventh of a core of each manager, and 1 to 2% of a depot's.
- Only the release and the final code alternated. b6d38bef ran before them, and b40f8a01 once before and twice at the end.
- **A mistake in the script:** before the two cold runs that lose sites, the idle `ls` and `cat` commands started while their files were still being saved. 126 of them answered, correctly, that those were unfinished or absent. They are left out.

## Results

Cells list the runs in order, and the median is bold. † marks a cold run, the first on new depots. The limit is 55.0 s for 34.4 GB, 13.7 s for 8.6 GB, and 29 s for the largest writer of the mixed sizes.

| Data | Commit | Last writer | Last reader | Of the limit |
|---|---|---|---|---|
| 34.4 GB | bca1142d | 72, 71, 70 s | 82.5†, 72.5, **72.7** s | 67%, 76%, **76%** |
| 34.4 GB | b6d38bef | 73, 69, 69 s | 80.2†, 74.4, **74.5** s | 69%, 74%, **74%** |
| 8.6 GB | bca1142d | 25, 24, 24 s | **28.4**, 29.9, 26.7 s | **48%**, 46%, 51% |
| 8.6 GB | baed4339, the release | 141, 131, 142 s | **140.5**†, 130.8, 144.1 s | **10%**, 10%, 10% |
| 8.6 GB | b40f8a01, the first version | 64, 51, 54 s | 65.1†, 51.8†, **55.4** s | 21%, 26%, **25%** |
| 34.4 GB, [two sites lost](#two-sites-lost-at-peak) | bca1142d | 82, 87, 89 s | 81.6, **87.4**†, 88.9† s | 67%, **63%**, 62% |
| 17.4 GB of [mixed sizes](#mixed-sizes), one run | bca1142d | 41 s | 49.0 s | 59% |
| 34.4 GB [by rules](#delivery-by-rules), one run | bca1142d | 67 s | At all three sites after 223 s | 59% of 131 s |

- **The final code is 4.9 times as fast as the release, and as fast as b6d38bef.** That commit's earlier 69.7 s did not recur, so the difference from it lies in the machines or the method. The 2 s between the two commits are within the spread of the runs.
- **The first version is 2.5 times as fast as the release here.** Its writers sent 9.7 to 10.0 GB, like the final code's 9.7 to 9.8, and the release's 16.4 to 18.1.
  So the gain over the first version is only 2.0 times, and the rest recovers what was lost before the release. The commit that lost it was not searched for.
- The release's disks wrote 44 to 49 GB for 25.8 GB of replicas, and the final code's 26 to 28 GB. From 99% sent, a `put` took another 27 to 50 s with the release, and 4 to 7 s now.

## The table

The median run of 34.4 GB: **72.7 s, against a limit of 55.0 s.** Shares are the mean (maximum) over the machines, until 90% of them had finished.

| Phase | Machines | Half | 90% | Last | Computing | Sending | Receiving | Disk rate used | Stalled on disk | Otherwise waits for |
|---|---|---|---|---|---|---|---|---|---|---|
| Save | 4 writers | 68 s | 70 s | 70 s | 43% (53%) | 92% (97%) | 0% | | 4% (6%) | The last replicas, for 7 to 9 s |
| Store and forward | 200 depots | 65 s | 68 s | 70 s | 39% (64%) | 47% (92%) | 26% (35%) | 74% (95%) | 68% (93%) | Work, at the two farthest sites |
| Follow | 12 readers | 70 s | 72 s | 73 s | 68% (75%) | 0% | 80% (84%) | | 0% | The first data, and the end of the `put` |
| Commit, with two idle pools | 5 managers | | | | 49% (62%) | | | | 1% | |

| In the 5 s from second | 0 | 5 | 10 | 20 | 30 | 40 | 50 | 55 | 60 | 65 |
|---|---|---|---|---|---|---|---|---|---|---|
| The writers send, of 625 MB/s, with packets that are then dropped | 406 | 534 | 671 | 693 | 684 | 694 | 702 | 552 | 192 | 0 |
| The disks write, of 2,097 MB/s | 464 | 1,224 | 1,517 | 1,725 | 1,779 | 1,801 | 1,823 | 1,811 | 1,431 | 120 |
| The readers receive, of 1,875 MB/s | 240 | 976 | 1,435 | 1,765 | 1,812 | 1,742 | 1,740 | 1,791 | 1,622 | 694 |

| Request from a reader, as a new process: median, slowest 1% | `ls` | `cat` of 16 KiB |
|---|---|---|
| Before this run, 72 of each | 253, 913 ms | 566, 1,166 ms |
| During it, 360 of each | 449, 1,024 ms | 821, 1,868 ms |
| During the median run of 8.6 GB | 363, 839 ms | 678, 1,448 ms |
| The same with the release, which leaves the readers' links idle | 246, 560 ms | 631, 4,747 ms |
| The same with the first version | 240, 809 ms | 459, 1,111 ms |

## Why the last ones were last

| Seconds | Above the limit | What happens |
|---|---|---|
| 0 to 63 | 8 s | The writers' links are full only after 10 s. The four had sent 99% after 57 to 63 s, and 15% more than their data in all |
| 63 to 70 | 7 s | The disks drain their queues until about 65 s, and the `put`s wait for their last replicas and commits |
| 70 to 73 | 3 s | Eight readers ended within 0.5 s of their writers, and the others 2 to 3 s later |

[What stood in the way](delivery-timeline-followers.md#what-stands-in-the-way) at b6d38bef remains: the start, the tail of a `put`, and the writers' surplus. The disks of six sites are nearly saturated, while those 200 and 250 ms away write at 60% and 45%.
In the cold run the writers ended only 2 s later, but one reader 12 s after its writer. The same machine was last in three of the six runs of 34.4 GB without a loss.

## Two sites lost at peak

The leader's site and the one at 200 ms, with 50 depots and two managers, were partitioned from the rest after 33 s. A new leader was elected within 2.5 s each time.

| Pool | The `put`s end | From 99% sent | Slowest `ls`; `cat` | Nothing at risk |
|---|---|---|---|---|
| Warm, with the default repair window | 76 to 82 s | 12 to 17 s | 2.4 s; 7.4 s | Not awaited: repair starts after 30 minutes |
| Cold, with a window of 4 minutes | 86 to 87 s | 11 to 16 s | 2.4 s; 18.9 s | 2.3 GiB remained at 147 s, when the script stopped waiting |
| The same | 86 to 89 s | 11 to 15 s | 2.5 s; 3.0 s | Between 165 and 171 s |

**The loss delays the last `put` by 11 s on the warm pool and by 16 to 17 s on the cold ones,** and the last reader by 9 s and 5 to 6 s. Earlier it cost 20 to 35 s.
The tail of 43 s did not recur. The cause of the slowest `cat` was not traced.

**Repair ended later than at 63d72fd3, which took until about 125 s.** It is within its window, but stayed paced at 40 to 48 MB/s for over a minute after the last user had ended.
At 118 s, with no client running, 42 of the 150 depots reported `active_transfers`, and at a sampled site four had unacknowledged data for depots at the lost sites. Such a load blocks until `peerIdleTimeout`, 2 minutes,
and counts as a user's transfer, so every site seemed busy. Repair sped up at 160 s. That timeout and the count are the same in 63d72fd3, and why its run was not slowed is unknown.
Nothing was changed, because with the default window these loads end long before repair starts. Counting only transfers that have moved bytes recently would remove the delay.

In the warm run the disks read 14.5 GB, at up to 1,400 MB/s from 70 s, although no repair had started. The second run showed such reads too. Their cause is still not confirmed.

## Delivery by rules

As [before](delivery-timeline-followers.md#delivery-by-rule), but the readers made small requests throughout, and downloaded only afterwards, in 61 to 67 s.
`du --by-site` showed everything at the three sites after 209, 214 and **223 s, 1.7 times the 131 s that a site's disks need,** against 456 to 496 s.

| From second | 0 to 60 | 75 to 150 | 150 to 195 | 195 to 223 |
|---|---|---|---|---|
| A site with a rule writes, of 262 MB/s | 194 to 260 | 133 to 216 | 67 to 139 | Under 40 |
| All disks read, of 2,097 MB/s | Up to 50 | 280 to 520 | 510 to 610 | 660 to 1,030 |

- The three sites now advance together, and nothing is copied to a site without a rule after the `put`s. Those hold one replica of each extent at the end, so there are four instead of six.
- **The copies use only half to four fifths of the disks' rate, and the last 1% takes up to 21 s.** The disks read 114 GB during the run and the downloads, against 1 GB or less in a delivery to followers.
  The likely cause, not confirmed, is that removing a surplus replica re-reads the survivors, on the disks that the copies need.

## Mixed sizes

Each writer saved a shape that nothing was tuned on: 4.3 to 4.5 GB in 10,327 files in 40 directories. One has 1.5 GB, 25 have 20 to 120 MB, 300 have 0.5 to 4 MB, 10,000 have 512 bytes to 128 KiB, and one has the rest.
The `put`s ended after 38 to 41 s, and the readers 2 to 8 s later. The 20 s above the limit compare with 13 to 16 s for 8.6 GB of large files, and 18 s for 34.4 GB. The busiest manager used 60% of its two cores.
