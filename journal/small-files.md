# Trees of small files over a wide-area link

## The problem

At 80 ms, `put` of 100,000 files of 1 KiB took 13.8 s and a repeated `put` 7.0 s, against goals of 8 and 3. Through the default mount,
`ls -lR`, `os.walk` and `tar` took 3.5 to 4.4 times as long as `get`, against 3. Over loopback, `put` of small files had become slower than in the first release.

The trials below are single runs on 8 cores of a busy host, unless two figures are given. They show a direction; the same binary varied by
a quarter. The cluster and the emulated network shared those cores. Changes in one row were not measured apart.

## Put

A trace of every request showed a file in flight for 1.8 s, so the window of 8,192 files allowed 4,500 files/s.

| Change | Before | After |
|---|---|---|
| The window follows the managers' latency, up to 32,768 files; two reads of a tmpfs file instead of three; one walk instead of two | `put` 19.5, 24.0 s; client CPU 25 s | 14.4, 13.9 s; 18 s. All 8 cores were then busy |
| A transaction keeps the directory records that it has read | `getDirectory` was 18% of the time to apply a command | Not measured apart |
| Repeated `put`: the source is walked during the listing, and once | 2.5 s from the last check to the end | 0.7 s |
| Repeated `put`: no refresh before the check, and no second read barrier when all is well | 1.1 s for a page of 1,024 files | 0.4 s |
| Repeated `put`: the listing omits replicas | It ended at 6.5 s | At 3.5 s, with the two changes above |

The larger window costs memory: the client had 690 MB resident. A goroutine for each file is most of what grows with it, and a queue
of plain records would be the next step. The managers apply a file in about 50 µs, one at a time, so 100,000 take 5 s whatever the client does.

**Wrong guess:** that the window was the whole cause. A million files took 205, 175 and 236 s on those 8 cores, against 214 s in the first release. That was not profiled.

### Put, again

Other programs kept the load average at 20 to 170 during all of this, so the evidence is profiles and traces. The same binary took 9 to 17 s.

| Finding | Change | Result |
|---|---|---|
| Each submitted file made the one sending goroutine visit every open batch: 1.9 of its 3.5 s | A file behind queued ones dispatches nothing | The client's CPU went from 33 to 20 to 26 s, with the profiler on |
| Lookups were 40% of applying. The scan of a batch's range gave up when batches interleaved, and omitted the declared names | One iterator reads exactly the keys that will be looked up | `Batch.Get` went from 30% to 8% of applying, and the prefetch from 8% to 15%. `BenchmarkApplySmallFiles`, which has neither cause, lost 5% |
| `ss` showed the client's one connection to the leader leave slow start at 121 to 211 packets, behind the client's own data. That is 2 to 3 MB/s, and the requests are 23 MB | Concurrent large requests use up to four connections | 10.8, 10.9 s at a load of 24; then 9.8, 9.3, 9.4 s at 36 to 57 |
| A repeated `put` needed three waves of 48 pages | 128 pages | Faster in five of six pairs, with 290 MB resident instead of 180 |
| Decoding the next command while one is applied | Not kept | A call of `Apply` seldom has a second large command |
| Twice the files in flight | Not kept | The memory budget holds it to 41,000, and no gain showed |

**Wrong guess:** that the catalog was the limit. In the slow runs it was idle for two thirds of the time. What remains is 2.5 s before the first large commit (the walk, the open, and cold connections to three
depots in a chain), and then cycles of about 2.3 s for each window of 32,768 files. In six alternating runs at a load of 80 to 170, `put` took 8.7 to 14.6 s against 7.9 to 19.1 in 19b02c2, and `put` again
2.9 to 5.8 against 3.7 to 7.6. That shows no gain for `put`; it needs an idle machine. These runs gave the command the default nice value, because the 19 of `bench/wan` starves it on a shared machine.

On an idle 32-core machine, 72c8b9b alternated with 19b02c2: `put` took 10.0, 9.2 and 8.5 s against 11.8, 10.2 and 8.6, and `put` again 2.8, 2.8 and 2.9 s against 4.0, 3.7 and 3.6.
The host was busy during the first two pairs. These runs do not separate the gains of the changes above.

### Put in memory, beside baed4339

`bench/deliver -scratch /dev/shm -workload small -size 1GiB` had become 4 to 10% slower. On twelve cores it is bound by CPU. One `perf record` of all processes for each version, in samples during the `put`:

| Process | baed4339 | 3c72be76 | Cause |
|---|---|---|---|
| Client | 3,726 | 3,907 | No single one. A quarter is MD5 in both |
| Depots | 7,408 | 7,980 | Garbage collection rose from 744 to 1,318. Each small fill allocated its bytes, and a depot's live heap is tiny |
| Managers | 4,236 | 4,929 | Larger records, spread over many functions. In both, each new log of Pebble had 35 MiB zeroed by its preallocation on tmpfs, and no command was applied meanwhile |

Two series of three alternating runs, on twelve cores of their own beside a load average of 60 to 160. Cells are the median (worst).

| Series | Build | Seconds | CPU s/GB | Of that, depots |
|---|---|---|---|---|
| 1 | baed4339 | 3.38 (3.67) | 31.3 (32.3) | |
| 1 | Before | 3.35 (3.78) | 31.8 (34.3) | 16.9 (17.9) |
| 1 | No preallocation on tmpfs | 3.55 (3.67) | 33.6 (33.8) | 17.8 (17.9) |
| 2 | baed4339 | 2.73 (2.87) | 27.8 (29.1) | |
| 2 | No preallocation on tmpfs | 3.17 (3.43) | 32.5 (33.6) | 17.5 (18.0) |
| 2 | **That, and fills recycle their memory** | 2.78 (3.03) | 27.7 (30.3) | 13.7 (14.8) |

The recycling closes the gap. The preallocation was 2% of all samples, and its removal does not show above the noise: it was faster in two of three pairs. It also served only file systems in memory, so 9841c15a was reverted.
**Wrong guess:** that the client was the cause. A first profile on shared cores blamed the depots' writes, which were only the first touch of pages on a virtual machine.

## MD5

`put` of 20,000 files of 64 KiB over loopback, two alternating runs:

| Build | Seconds, from ext4 | Client CPU | Seconds, from tmpfs | Client CPU |
|---|---|---|---|---|
| First release, no MD5 | 3.8, 3.5 | 4.0, 3.7 | 3.6, 3.3 | 4.2, 3.7 |
| MD5 as a read of its own | 4.9, 4.7 | 7.6, 7.8 | 5.2, 5.1 | 9.5, 9.4 |
| **Up to 256 KiB, from a read that is made anyway** | 4.3, 4.6 | 6.7, 7.2 | 4.2, 5.0 | 7.5, 8.6 |

The MD5 itself is 2.45 s of what remains, so the regression is reduced and not removed. It stays in `put`, because every later place
either reads the data again or leaves [the loss that it prevents](whole-file-checksums.md) as the default. Hashing 8 or 16 files in the lanes
of one core should remove most of it. A trial of `minio/md5-simd` 1.1.2 with 2 to 32 goroutines had not ended after ten minutes, and was not investigated.

## The mount

The kernel cached no name, so `os.walk` sent five FUSE requests for each file, of about 100 µs each here. 10,000 files, in seconds:

| Variant | `ls -lR` | `os.walk` | `tar` |
|---|---|---|---|
| Before, while the host was very busy | 21.5 | 18.6 | 18.7 |
| **Directories held for 50 ms**, directly afterwards | 5.4 | 3.2 | 7.5 |
| The same, later | 2.6, 3.2 | 2.9, 3.5 | 7.4, 8.0 |
| **A prefetched file is stored in the page cache at its first open** | 3.2, 2.8 | 3.6, 2.8 | 6.7, 5.7 |
| Also without READDIRPLUS; not kept | 3.2, 2.9 | 3.6, 3.3 | 6.5, 6.5 |

A hold needs no invalidation of the kernel's cache. The mount grants one only while its lease has 200 ms left, and acknowledges a move or a
removal only 200 ms after the last one. Saving a file is not delayed. The kernel starts its timer when it reads the reply, so a stall of more
than 150 ms at that moment can outlast the margin. For that reason files are not held. A held directory's attributes and entries are still asked for,
so such a stall can mislead only `readlink` or `..` on a directory that was just replaced, for 50 ms.

`tar` still sends two lookups, an open and a release for each file, and stays above the goal.

## Beside the first release

Three alternating runs on a 32-core machine that ran nothing else, in seconds. In the first release, no tool that walks the mount ended within 8 s.

| Work | First release | Now |
|---|---|---|
| `put` | 18.6, 19.8, 19.4 | 12.8, 9.6, 10.2 |
| `put` again | 20.6, 22.1, 15.6 | 4.9, 3.8, 3.8 |
| `ls -r` | 8.5, 9.6, 6.0 | 1.4, 1.3, 1.3 |
| `get` | 11.5, 12.5, 8.3 | 4.2, 4.3, 3.0 |
| `mv`; `rm -r` | 29.4, 20.6, 29.3; 28.5, 19.3, 26.9 | 0.9; 0.5 in each |
| Of a million files, on 8 cores: `put` of one more; `get --include`; `mv`; `rm -r` | 112; 113; 202; 290, one run | 1.4; 0.4; 0.9; 0.6 in two runs, and 1.9; 0.4; 1.2; 0.7 in the third |

At 80 ms, during each of the 18 steps of `bench/catalog -count 50000 directory`, another user's median `stat` was at most 1.1 times idle, and
`put` at most 1.2 times (three runs). The first release cannot run that benchmark, because it lacks `chmod` and the trash.

## 50 million allocations

On 32 cores the load took 540 s, against 372 s in the first release, and a manager peaked at 2,083 MiB, against 1,241. Neither was profiled.
A second run, on a busier machine, took 669 s and peaked at 2,982 MiB, well above the soft limit of 1.75 GiB. It ran to its end, and no lease lapsed.

On 8 cores that also ran builds, an earlier run failed at 30% of the load: there was no leader for 60 s. By then the leader had handed over 90 times
for "stalled storage", and one follower held 160 MB of unapplied log. The likely cause is that nothing bounds a follower's backlog, while a
successor is chosen by what it has stored and not by what it has applied. That is neither confirmed nor fixed.
