# Writing downloaded files

On a quiet 32-core machine, `cat` of 4 GiB to `/dev/null` takes 0.85 to 0.97 s, and `get` to tmpfs took over 2 s. The limit is
the destination: Linux admits one buffered write per inode at a time.

## One large file

A microbenchmark wrote 2 GiB in 4 MiB parts. Medians of three, in MB/s and CPU s/GB:

| Method | Writers | tmpfs | ext4 |
|---|---|---|---|
| Concurrent `pwrite` | 16 | 1,345, 7.04 | 1,389, 5.87 |
| `pwrite` behind a Go mutex | 16 | 1,752, 0.63 | 1,237, 0.89 |
| `mmap` | 16 | 2,834, 5.35 | 1,296, 11.57 |
| `mmap` | 4 | 2,533, 1.56 | 2,480, 1.50 |
| One `pwrite` beside populated mappings | 4 | 2,942, 1.26 | 2,568, 1.50 |

Concurrent `pwrite` spins in the kernel, so the mutex alone saves 5 to 6 CPU s/GB. **Wrong guess:** `mmap` would scale to the
9.7 GB/s that fio reaches. Mapping the whole file once did not help either; the best variant, with 8 writers, gave 3,559 MB/s.

In `get`, 4 GiB to tmpfs, quiet machine:

| Client | Variant | Seconds | Client CPU s |
|---|---|---|---|
| 32 cores | Mutex only | 2.13, 2.50, 2.15 | 8.4 to 9.8 |
| | **3 mapped writers** | 1.70, 1.86, 1.81 | 11.5 to 12.8 |
| | 7 mapped writers | 1.55, 1.67, 1.65 | 13.2 to 14.4 |
| 4 cores | **Mutex only** | 2.36, 2.71, 2.52 | 7.4 to 8.7 |
| | 3 mapped writers | 2.87, 2.90, 3.01 | 9.7 to 10.2 |

Mapping buys 19% in throughput for a third more CPU, and loses when cores are scarce. It is used only with 8 or more cores, while
writes are queued, and on tmpfs. On ext4 the mutex alone ranged from 1,027 to 3,466 MB/s, so no gain could be shown.
`MADV_POPULATE_WRITE` turns a full file system into an error instead of SIGBUS.

## Following a put

`get --follow` had only 42% of a 2 GiB file when the put ended. A trace showed about 14 of its 16 batches waiting to write. While the
put keeps the cores busy, each new holder of the mutex first waits for a core, and a batch that queued for the mutex could not take
a mapped writer that became free. Now one goroutine drains a shared backlog, and the mapped writers take from the same backlog.

2 GiB on tmpfs, quiet 32-core machine, MB/s; one `get` and two deliveries on a new cluster for each row:

| Variant | Mapped writers | `get` | Its CPU, s/GB | Delivery with `--follow` |
|---|---|---|---|---|
| Mutex, one `mmap` per write | 3 | 2,353 | 4.0 | 1,267, 1,133 |
| Backlog, one `mmap` per write | 7 | 2,389 | 4.1 | 1,374, 1,329 |
| **Backlog, mappings kept** | 3 | 3,095 | 4.1 | 1,500, 1,457 |
| Backlog, mappings kept | 7 | 3,294 | 5.0 | 1,507, 1,532 |
| The same with 32 batches instead of 16 | 7 | 3,082 | 5.1 | 1,537, 1,498 |

With 4 GiB, the finished version delivered 1,527 (1,473-1,559) MB/s against 1,384 (1,252-1,427) for 72d30f0, three runs of one and then
of the other. On an overloaded host there was no gain: 1,116 (1,032-1,143) against 1,149 (892-1,177).

The microbenchmark above misled: in the client, keeping the mapping does help. The likely cause is that `mmap` and `munmap` take the
address space's lock exclusively, and wait for every populate in progress. `MADV_DONTNEED` after each write keeps the resident set small.

Populating 256 KiB at a time gave 3,040 and 3,067 MB/s against 2,978 and 2,921 for 4 MiB. `MADV_RANDOM` (2,992 and 3,100 without)
and `MADV_POPULATE_READ` (3,064 and 2,899) gained nothing, and were not kept.

## Small files

20,000 files of 64 KiB. Creating a hidden name and renaming it takes the directory lock twice; `O_TMPFILE` and `linkat` take it once.

| Test | Rename | `O_TMPFILE` |
|---|---|---|
| Microbenchmark, one directory, ext4 | 13,526 files/s | 35,536 files/s |
| `get`, 256 files a directory, ext4 | 1.21, 1.12, 1.19 s | 1.07, 1.01, 1.12 s |
| The same on tmpfs | 1.02, 1.08, 1.08 s | 1.00, 1.00, 1.03 s |

The microbenchmark promised 2.6 times; the real gain on ext4 is 10%, with 1.4 s less system time.

## Durability

`get` did not sync, so after a power cut a final name could hold zeros. Data must be durable before its rename, and names before
success. A microbenchmark wrote 5,120 files of 64 KiB from 16 writers on 16 cores, to a virtual disk that other work shared.
"Other writer" keeps rewriting 512 MiB on the same file system. The journaled ext4 was on a loop device. Seconds:

| Variant | ext4, no journal | With the other writer | ext4, journal |
|---|---|---|---|
| No sync | 0.10, 0.06, 0.07 | 0.71, 0.20, 0.09 | |
| `fsync` by each writer | 0.85, 1.23, 1.39 | 1.04, 1.34, 1.15 | 2.05, 1.75, 1.40 |
| Pool of 128 `fsync`s, `O_TMPFILE` | 1.24, 1.33, 1.27 | 1.23, 1.24, 1.30 | 0.45, 0.49, 0.49 |
| **The same with a hidden name and a rename** | 0.93, 0.92, 1.25 | 0.99, 1.00, 0.99 | |
| Rounds of 256: write all back, then `fsync` all; hidden names | 0.67, 0.61, 0.65 | | 0.51, 0.45, 0.47 |
| Such rounds with `O_TMPFILE` | 0.60, 0.92, 0.95 | | 0.56, 0.58, 0.55 |
| The same with `fdatasync`, which may lose the attributes | 0.90, 0.87, 0.76 | | |
| `syncfs` by each writer, per 64 files | 0.44, 0.46, 0.36 | unfinished at the time limit | |
| One `syncfs` per round of 256 | 0.68, 0.63, 0.46 | 8.08 (one run) | 0.35, 0.38, 0.37 |

`syncfs` wins on an idle file system, but its time is set by other people's writes, and downloads go to shared machines.
**Wrong guess:** the gain of rounds would carry over to `get`:

| `get` of that tree, ext4 without a journal | Seconds |
|---|---|
| Before | 0.31, 0.29, 0.25 |
| `--no-sync`, without `O_TMPFILE` | 0.31, 0.31, 0.29 |
| Pool of 32 | 0.75, 0.81, 0.77 |
| Pool of 128 | 0.73, 0.79, 0.83 |
| Pool of 128, no early write-back | 0.77, 0.88, 0.75 |
| Pool of 128, in rounds | 0.72, 0.85, 0.85 |
| Pool of 256, in rounds | 0.76, 0.82, 1.12 |

**Chosen:** a plain pool of 64, and write-back started after every write. The `O_TMPFILE` path above is removed: a link changes
the inode, so it needs a second `fsync`, and all files now take one path. A file that is kept as identical is synced too, since
it may have been hashed from the page cache. A partial file whose sync fails is deleted, for the same reason.

## File systems without locks

With `flock` made to fail, as on Lustre with `noflock`, two downloads of different contents to one name published a mixture in
4 of 4 tries. Locks that hold on one host only have the same effect. Taking a partial file over by renaming it would not help,
because its writer keeps the descriptor. The name now includes a key of the content. The partial file of another content is
unlinked, which makes its writer fail, and its matching extents are copied.
