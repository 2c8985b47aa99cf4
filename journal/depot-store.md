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
