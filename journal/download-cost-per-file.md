# The cost of a small file in `get`

`get` of 16,384 files of 64 KiB to tmpfs was up to 17% slower than with baed4339. The client, five managers and twelve depots ran on twelve cores of a machine whose other cores were
overloaded. The site cache was warm. Binaries alternated against one cluster of 3c72be76.

## Where the time goes

At 3c72be76 one download took 8.6 CPU seconds in 0.93 s: 5.5 in the client, 2.1 in the depots and 1.0 in the managers. So the cores are the limit.

- In the client, `pwrite` took 17% and receiving, decrypting and hashing 24%. Those follow the bytes.
- Creating, timing, syncing and renaming took 23%, and planning 9%, of which a lookup of the absent file was half.
- The listing took a fifth of the managers' time, 12 µs a file. A quarter of that is the last-read day, which baed4339 lacks. Most of their time is the idle group's.

## Changes

A file needs six system calls: open, write, times, sync, close and rename. `strace -c` of 256 files in one directory counted 25.8 for each with both baed4339 and 3c72be76, and now 12.8.
A file in a subdirectory takes four more, to open its parent twice without following symlinks.

| Change | Calls saved |
|---|---|
| No lookup, and no planner, for a small file in a directory that this download has created | 4 |
| Parents are plain descriptors, and the root is not opened again | 6 in the root, 2 below it |
| No `fstatfs` and no early write-back for a file of one write | 2 |
| The time is read once after the sync, and not also before | 1 |

The other calls are the lock that marks a partial file as in use, a second `close` that reports lost writes, the checks of the mode and the time, and one `fcntl` of `os.NewFile`.
Planners and publishers also reuse their goroutines, whose stacks had taken 4% to grow. The changes were timed only together. Five runs each, in seconds:

| Client | Median (worst) | User | System |
|---|---|---|---|
| baed4339 | 1.10 (1.12) | 2.75 | 3.01 |
| 3c72be76 | 1.14 (1.17) | 2.99 | 2.95 |
| **These changes** | 1.02 (1.13) | 2.33 | 2.67 |
| Also publishing in the goroutine that wrote the file | 1.01 (1.05) | 2.11 | 2.51 |
| Also a queue of 256 sections instead of 16 | 1.04 (1.05) | 2.21 | 2.64 |

Neither of the last two was kept. The first would serialize the syncs of a batch on a disk, and the second lets a follower's prefetches get ahead of complete outputs. `GOGC=400` saved 0.3 s of CPU and no time, for 84 MiB.

**Wrong at first:** a follower skipped the lookup too. It then kept an identical file of another download as the user's.

Twice the release's rate is out of reach on these cores: the client's remaining work for each file is about a quarter of its time, and a seventh of the total.

## Large files

16 files of 256 MiB took 1.75 (2.45) s against the release's 1.81 (2.71) s in four runs, with the same CPU time in the client. So this client does not cause the 8% that were measured between whole clusters of the two versions.
