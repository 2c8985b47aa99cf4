# A depot schedules its disk

**Problem.** A depot wrote 64 KiB and read 256 KiB at a time, for all requests at once. On an emulated hard disk (200 MB/s, 10 ms a seek, ext4) 30 readers got
11% of its rate, and eight writers beside them all failed after a minute without progress. A prototype that let one whole extent at a time through reached 76%.

**Roofline.** An extent of 16 MiB takes 84 ms and its seek 10, which gives 89%. With 4 MiB it is 68%. A round of syncs is two or three more seeks.

## Design

[Architecture](../internal/depot/diskqueue/README.md) has the rules. The reasons:

- **The page cache is the buffer.** A turn only prefetches or writes back, so no peer can hold it, and the queue owns no memory. Its waiters are bounded by the limit on requests.
  `O_DIRECT` with buffers of the depot's own was not built: followers read a fill's blocks from the page cache, and thirty readers would need 480 MiB.
- **`mincore` tells a hit from a miss.** A read with `RWF_NOWAIT` starts read-ahead on a miss, and `cachestat` needs Linux 6.5.
- **Three instances of `fairqueue`**: users, classes and the window of steps. `slotqueue` has no costs or shares, and its pauses are of no use here. What the link queues and the disk
  share is the reporting: `102`, `DEPOT_ACTIVITY_QUEUED` and `WithQueueHandler`.
- **A wait is progress only while the disk completes steps.** Otherwise a hung disk would hold its callers for ever.
- **`sync_file_range` consumes a write error**, and the `fdatasync` after it succeeds. The error of each step therefore fails the commit.
- **A group of commits closes at half of those in progress.** With all of them, a writer's whole window would be acknowledged at once, and the disk would idle until the next arrived.

## Each change's gain

`go run ./bench/hosts -duration 15s SCENARIO`, five at once on an idle machine of 32 cores; median (worst) of three, in percent of 200 MB/s. These runs had a small read and a renewal
every second, whose seeks take about 6% of the disk, and 5% of each run is the clients' start. The host disturbed some runs, which gave the worst figures.

| Variant | Scenario | Rate | Seeks per GB | Slowest small read, s |
|---|---|---|---|---|
| Complete | `disk` | 74 (64) | 128 | 0.19 (1.68) |
| Whole turns outstanding, and no pause for syncs | `disk` | 69 (68) | 181 | 0.44 (0.45) |
| Complete | `disk-writers` | 76 (64) | 120 | 0.46 (0.86) |
| Each commit syncs alone | `disk-writers` | 57 (56) | 285 | 0.30 (0.63) |
| No `fallocate` | `disk-writers` | 75 (63) | 133 | 0.60 (0.68) |
| Complete | `disk-readers` | 83 (77) | 89 | 0.12 (1.17) |

So `disk` misses 80%: 64 of its seeks per GB are the extents' own, about 35 the probes', and the rest syncs and metadata. The probes now come every 3 s, and that was not
measured on an idle machine. On two cores of the shared one, at load averages above 200, `-scale 0.25 -duration 60s disk` gave 69 (64), with the slowest small read at 1.0 to 1.4 s,
of a disk four times as slow. No command failed in `disk-paused`, which reached 73 (59) of the time for which the disk ran. `disk-slow` reached 25 twice, with files of 1.3 MB and
seeks of 500 ms, and a third run was interrupted after 75 s.

Single runs on the shared machine, where the seeks are reliable and the rates are not:

| Change | Seeks per GB, before and after |
|---|---|
| Readers keep a section of 16 MiB on one depot, which prefetches to its end | 310, 111 |
| It prefetches from the section's start, since the loads arrive in any order | 111, 95 |
| A request with an overdue step queues again (`disk-paused`; the probes also became rarer) | 3,155, 202 |
| Two neighbours in a segment prefetch its aligned 4 MiB (files of 64 KiB) | 1,347, 753 |

## What failed

- **Two or three whole turns outstanding**, sized by the rate. The elevator followed the ascending stream, and a commit of ext4's journal waited for 28 turns, 2.5 s. Hence the steps and the pause.
- **A timeout that only released the turn.** The request went on without one, so every pause of the disk added a stream to seek between.
- **Prefetching every load on a fast disk.** The check cost 14% of the CPU time of a 4 KiB load, and cold reads from a virtual SSD fell from 1,450 to 1,010 MB/s with eight streams.
  With samples they are 1,170, against 1,190 in the same minute.
- **Samples alone.** When a disk that had been fast became slow, the loads already let through made 454 seeks per GB for a whole run. They now join the queue at their next read.
- **Charging each load for its section.** Four loads paid four times, and a late one went to the back of the queue for bytes that were about to be cached.
- **`fallocate` does not make consecutive files adjacent.** ext4 spreads them over several regions, so each extent still costs a seek.
- **Reporting a wait whenever the disk advances.** One blocked step then counted as progress for ever, while the disk served others. A limit on the step's age
  failed on a disk at 0.1%, whose steps wait for minutes in order. The reports now end once a step that started 10 s later has ended.
- **A ninth of a busy disk for verification, under a fixed limit of the client.** A repeated `put` of 400 MiB beside four readers on a disk of 20 MB/s took 60 s without the queue,
  and exited 7 after 120 s with it. The client now waits while the manager is ready, and the `put` takes 181 s.

## The site cache on a fast disk

With the depots and the destination on one virtual SSD, a `get` of 2 GiB fell from 1,374 to 924 MB/s on an idle machine. The caches wrote back each section at once, and a fast disk
runs all classes concurrently, so those writes competed with the reader's. They are now left to the kernel unless the disk is slow.

`bench/deliver -workload small -file-size 256MiB -size 1GiB`, on seven cores of a busy machine whose disk others used too; alternating series of three runs, median (worst):

| Variant | Runs | The device wrote during the `get`, GB | `get`, MB/s | `put`, MB/s |
|---|---|---|---|---|
| Before the disk queue | 9 | 1.05 to 1.26 | 777 (686) | 605 (595) |
| The cache always writes back | 9 | 1.55 to 1.88 | 605 (524) | 555 (524) |
| Only to a slow disk | 6 | 1.10 to 1.23 | 741 (615) | 580 (546) |

The bytes are reliable, and the rates are noisy: one more series of the last variant, beside another benchmark, had 513 MB/s. In 2 of its 6 runs the caches did not grow, probably because
a shared disk looked slow and busy. Profiles showed no new CPU cost; 60% of the client's time was the virtual machine's first use of pages, in both versions. The loss of `put` was not examined.
`disk-readers` reached 84% against 80%, in one run each.

## Limits

- No real hard disk was measured. One with a write cache may be taken for a fast disk until that cache is full.
- Depots that share a disk each schedule their own part. Opens, stats and unlinks take no turn.
- Small files are saved in batches of up to 4 MiB, each allocated by itself, so they reach about 43% either way. A segment that is allocated whole would help the reads.
  At `-scale 0.25`, one run each, reading 200 MB of 64 KiB files reached 38% against baed4339's 4%, and writing 700 MB 54% against 45%. Writing only 200 MB reached **37% against 51%**, also
  with the slow mode switched off. The cause is unknown; a trace shows that each growth of an empty depot's journal costs four seeks.
- `fallocate` gains writers one point. It is kept because files written without it had three fragments. Its effect on reads was not measured by itself.
