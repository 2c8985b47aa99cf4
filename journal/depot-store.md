# The depot's store

**Problem.** A depot holds allocations from 64 bytes to 64 MiB, up to millions of them. Every acknowledgement is synced.
Refreshing all of them must cost about 1 µs each, a full disk must still refresh and free, and 1,000 idle depots must fit in
16 MiB each. The figures below are from the benchmarks in `internal/depot`, on a shared 32-vCPU machine: three hops, eight
streams, median (range) of three alternating runs. Compare rates only within a table.

## Index: a table in memory and a journal

A key-value store was ruled out by reasoning, not built: a lease per key makes a sweep rewrite every key, and an LSM tree needs
free space to delete. Instead each allocation has a slot in an array, and a refresh is one record with a deadline and runs of slots.
50,000 consecutive slots take under 20 bytes.

| Measured | |
|---|---|
| Refresh of 50,000 shuffled keys over TLS, client included | 0.81 (0.76-0.83) µs of CPU per key |
| Idle process in a new cluster, 12 depots | 6,992 to 8,040 KiB of anonymous memory |
| The same right after a 2 GiB put | 18,932 to 49,860 KiB; nothing returns it ahead of the Go runtime |
| One million allocations (one run) | 130 MB of heap; two journal files of 95 MB; slowest batch while filling 325 ms |
| Start with one million; snapshot | 0.87 (0.84-1.05) s; 110 (97-121) ms |

**Full disk.** The first idea was a ballast file, deleted on ENOSPC. Whatever filled the disk can take that space too, so the
journal alternates between two files that are written in advance and grow only when allocations are added. The test makes 10,000
refreshes and a restart on a tmpfs with no free block.

**Damage.** Stopping replay at the first bad frame would let one sector delete terabytes, because unlisted files are removed at
start. Replay resynchronises on the generation number instead. Skipping a frame is safe: a slot is reused only after a removal.

**A mistake found on rereading.** Growth of the spare file was not synced. After a power cut it could be shorter than the active
file, and the next start would truncate the active file to match before writing a snapshot; a second crash then would have lost
records. Growth is now synced. The order of data, directory and journal syncs was checked with strace; no test cuts power under
the data files.

## Small allocations: one segment per batch

64 KiB items, 64 to a request. The first design had all batches append to one segment, on the guess that they would then share
fsyncs. They did the opposite: 16% of CPU went to spinning on the inode lock, and 15% to waiting, page by page, for other batches'
write-back.

| | Disk, MB/s | CPU s/GB | tmpfs, MB/s | CPU s/GB |
|---|---|---|---|---|
| One shared segment (`baseline`, with coalesced writes) | 380 (369-383) | 14.6 | 1,172 (1,079-1,203) | 11.5 |
| A segment has one writer at a time (0950467) | 731 (710-781) | 9.3 | 1,600 (1,280-1,955) | 9.1 |

That commit also gave segments early write-back, which was not measured apart. The code became simpler, since an item's offset is known when it starts.

A file per 64 KiB item cost 29.2 (25.4-36.4) CPU s/GB against 8.9 (8.6-9.5) for segments. The machine was too loaded during that
pair for its rates (135 and 183 MB/s) to mean much.

## Large allocations: early write-back

32 MiB items on disk, with `sync_file_range` after every so many bytes:

| Interval | 1 stream, MB/s | 8 streams, MB/s | CPU s/GB, 8 streams |
|---|---|---|---|
| never | 267 (251-287) | 820 (774-858) | 7.9 |
| **4 MiB** | 347 (313-375) | 923 (905-1,086) | 7.4 |
| 1 MiB | 338 (281-401) | 924 (781-1,064) | 8.5 |

Three copies at 923 MB/s are 2,770 MB/s; 24 synced `dd` writers reached 2,456 (2,344-2,706) straight afterwards. A later pair
gave 3 x 858 against 2,650. In a quieter minute `dd` alone reached 4,020, and the depot was not measured then.

## What limits a put to one disk

Puts of 1 GiB to 12 depots on one virtio disk (ext4 without a journal), two per new cluster, in MB/s. Straight afterwards
16 synced `dd` writers reached 3 x 827.

| Variant | Rate | Disk writes in the first put |
|---|---|---|
| Unchanged: 768 files of 4 MiB | 623, 598, 616, 670 (787 to 837 on the still unused disk) | 5,360 to 6,231 |
| No directory sync (unsafe; the bound for sharing it) | 642, 625 | 4,550 |
| No directory or journal sync (unsafe) | 679, 738, 667, 656 | 3,844 to 4,170 |
| No early write-back | 575, 580, 610, 603 | 4,997 to 5,460 |
| Write-back every 1 MiB | 565, 558 | 8,785 |
| At least 48 streams | 615, 649, 605, 644 | 4,957 to 5,375 |
| Extents of 32 MiB | 723, 729 | 1,794 |

The guess was that the two syncs after the data's were the limit. Even without them the gain is about 8%, so sharing them between
requests was not built. The rest is the file system's metadata for each file. `fallocate` before the first write gained nothing
either (595 against 643 MB/s, one put of 2 GiB each). Appending large allocations to shared files would avoid that metadata, but freeing
them would then need hole punching and a new format; it was not tried.

## Three faults found by review

- A request that failed before its first byte left an empty, synced segment. The next batch took it, tried to create it again, and
  failed all its small items.
- One flipped bit in the active journal header made replay choose the previous generation without a warning, and the start then
  deleted every file stored since. The first frame repeats the generation, so replay now uses that. A header of zeros still looks
  like an interrupted snapshot.
- A process killed between writing and syncing a header left it in the page cache. The next start erased the other header, so a
  power cut at that moment would have left neither. Replay now syncs the active file. No test covers this one.

## A reserve on the file system

Depots wrote until `ENOSPC`, which stopped managers on the same disk ([finding 29](promise-check.md#repeat-of-the-third-check)). Two designs
were rejected without a trial: a check per allocation misses what other depots have in flight, and a `statfs` per chunk is a request on a
network file system. One reading now admits 1/64 of the usable space, for 10 ms. A put cost 11.8 to 12.3 CPU s/GB before and 11.8 to 12.7
after (three runs each, on different machines).

The first version admitted bytes as they arrived. On a 4 MiB tmpfs, with a reserve of 410 KiB:

| Load | Left free | Cause |
|---|---|---|
| One batch of 10 kB items | 196 KiB | Admitted bytes waited in the batch's 256 KiB buffer, where the next `statfs` missed them |
| 24 open batches of 200 kB | 0 | The same, in 24 buffers |
| 32,768 items of one byte | 0 | Hashes and journal growth, about 260 bytes an item, were never admitted. The guess had been buffers alone |

Admission now surrounds the write system call and the journal's growth, and subtracts the writes in progress. Counting each batch's
buffer instead (not built) would refuse single items rather than a batch's small ones together, but other depots on the disk could not
see that count. Compaction may use half of the reserve: with none, a full depot could not reclaim the space of freed small allocations.

Four concurrent puts of 30 kB files then overfilled a 600 MiB tmpfs that 12 depots shared, with a reserve of 60 MiB. Three runs each:

| Admission | Least free space, MiB | Files saved |
|---|---|---|
| On arrival | 54.0, 51.1, 52.3 | 6,186, 6,208, 6,167 |
| At the write | 59.6, 59.5, 55.1 | 5,069, 5,541, 5,650 |
| At the write, and a failed batch truncates its segment (chosen) | 59.8, 59.8, 59.5 | 5,203, 5,953, 5,891 |

Without the truncation, a refused batch left garbage. Fewer files are still saved than before, probably because whole batches end with
one or two of their three replicas. With 4 MiB extents the first two versions both left 59.3 to 59.8 MiB.

## Format 2

The tagged put record was first added without a new version. An older binary then took the journal for damaged, and advised emptying
the directory. The manifest now says 2, and is rewritten before the first such record.
