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

## Small files

20,000 files of 64 KiB. Creating a hidden name and renaming it takes the directory lock twice; `O_TMPFILE` and `linkat` take it once.

| Test | Rename | `O_TMPFILE` |
|---|---|---|
| Microbenchmark, one directory, ext4 | 13,526 files/s | 35,536 files/s |
| `get`, 256 files a directory, ext4 | 1.21, 1.12, 1.19 s | 1.07, 1.01, 1.12 s |
| The same on tmpfs | 1.02, 1.08, 1.08 s | 1.00, 1.00, 1.03 s |

The microbenchmark promised 2.6 times; the real gain on ext4 is 10%, with 1.4 s less system time.
