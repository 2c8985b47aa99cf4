# The mount

## One content per open file

The kernel keeps one page cache per inode, so with one inode per path an open file could see pages of its replacement. Each
content has its own inode instead. That also lets the page cache survive from one open to the next.

## Page cache or direct I/O

Sequential read with `dd bs=1M`, in seconds:

| Machine, file | `get` | Page cache | Page cache, 256 KiB requests | Direct I/O |
|---|---|---|---|---|
| 32 cores, 4 GiB, splicing on | 1.70, 1.86, 1.81 | 4.40, 8.62, 8.70 | | 3.08, 3.00, 3.33 |
| 4 cores, 1 GiB, splicing off | 2.01, 1.23, 1.08 | 1.37, 1.31, 1.23 | 1.44, 1.29, 1.50 | 1.15, 1.10, 1.12 |

In the first row go-fuse tried to splice each 1 MiB reply, failed because it exceeded the pipe size, and logged that. Splicing is
now off, which took the page cache on 32 cores from 21-39% of the rate of `get` to 47-50% (with a 2 GiB file).

**Chosen:** the page cache, although direct I/O streams faster. With direct I/O every small read and every repeated read is a
FUSE request, and those are what analysis programs make. Whole files are better fetched with `get` or `cat`.

## Name cache

`ls -lR` of 2,560 files on a local cluster took 8.24, 7.66 and 7.24 s with a catalog request per lookup, and 0.10, 0.07 and 0.08 s
with names cached. But a cached name lets a user open the old content right after their own `put` was acknowledged, which
depotfs promises never to do. So `--name-cache` exists and is off by default.

A trial on 50,640 files, with the whole cluster on two loaded cores, took 95 s for `du -s`. Directories were then cached for 1 s; the
cost is one linearizable read per file. Checking only at `open` would remove it, but `stat` could then give a replaced file's size.

Reading a small file took a second catalog request, for its extent. A lookup now brings the first extent along, and only that one,
because every inode keeps it. `tar` of 4,355 files, alternating on a saturated machine: 49.8, 46.0 and 46.5 s before; 38.3, 35.6 and 38.0 s after.

## Requests per system call

A change can come from any machine, and the managers send no invalidations. So each `stat` or `open` needs a catalog read that
starts after the call does. `bench/read -tools` counts the reads, and found these costs that the promise does not need:

| Cause | Change | Its own effect, 40 files at 80 ms |
|---|---|---|
| `ls -l` asked each file for its ACL, by name. The kernel turned the mount's `ENOSYS` into "this file has none" | `ENOTSUP`, after which `ls` 9.1 stops asking | 96 reads to 55, with assumed directories |
| A site without a manager used a random one. A read takes three round trips at a follower, and two at the leader | The mount timed `/readyz` at each manager, until every client came to [move to the leader](round-trips.md) | About 250 ms a read to 167 ms, unless the random choice was the leader |
| With `--name-cache`, each small file still cost a read for its extent | One listing brings the extents of the files that follow | `tar`: 48 reads to 12 |

The kernel also kept each directory's name for 1 s. That was **wrong**: after `depotfs rm -r d`, `stat` and `ls` of `d` succeeded.
At 80 ms it was of little use too, because six lookups took 1.5 s, so the names had expired when the next call needed them.

The tables give the median (worst) seconds of three runs, and the median of catalog reads, for 500 files on loopback and 40 at 80 ms.
"Before" is that cache of 1 s. The runs alternated, except that the six of the second table at 80 ms ran side by side.

### Assumed directories: built in `1d9ceca`, removed in `32ea427`

A lookup read every prefix of its path in one request. The mount answered the lookup of a directory seen in the last second from memory,
and checked it in the FUSE request that followed.

| Work | Loopback, before | After | 80 ms, before | After |
|---|---|---|---|---|
| `ls -lR` | 3.3 (3.7); 1,062 | 2.2 (2.3); 574 | 37.1 (54.4); 224 | 9.2 (9.7); 55 |
| `du` | 1.6 (1.7); 539 | 1.9 (2.1); 589 | 12.2 (13.0); 49 | 10.1 (10.5); 60 |
| `find -name` | 0.15 (0.15); 30 | 0.28 (0.30); 88 | 1.8 (1.9); 7 | 3.2 (3.4); 19 |
| `os.walk` with `stat` | 1.8 (1.8); 547 | 2.6 (2.6); 562 | 69.1 (70.2); 265 | 9.6 (10.5); 56 |
| `tar` | 3.8 (4.0); 1,050 | 4.5 (4.7); 1,061 | 26.7 (27.0); 90 | 19.8 (20.3); 95 |
| `cp -r` | 4.2 (4.5); 1,067 | 4.9 (5.4); 1,061 | 125.7 (126.7); 494 | 19.8 (20.3); 95 |
| `cat` of one file | 0.03 (0.03); 6 | 0.02 (0.03); 6 | 1.7 (1.7); 6 | 1.2 (1.3); 6 |
| The same, 2 s later | 0.03 (0.04); 6 | 0.01 (0.01); 2 | 1.5 (1.5); 6 | 0.34 (0.35); 2 |

The promise check refuted it. FUSE does not say whether a lookup is the last of its path, and some calls send nothing after it. For
1 s after a symlink replaced `d`, `readlink` and `realpath` saw a directory, and `open("d/../f")` opened the wrong file. The first was
known and wrongly thought harmless; the last was overlooked. A `stat` of `.` follows no lookup, and was stale without limit.

### Chosen: a read per path component

Each lookup is a catalog read, and so is each `stat` of a directory.

| Work | Loopback, before | After | 80 ms, before | After |
|---|---|---|---|---|
| `ls -lR` | 1.9 (3.1); 1,048 | 7.2 (11.8); 3,398 | 108.5 (108.6); 438 | 52.2 (52.3); 316 |
| `du` | 1.0 (1.5); 531 | 1.3 (2.3); 716 | 12.1 (12.1); 49 | 15.4 (15.4); 95 |
| `find -name` | 0.10 (0.10); 30 | 0.49 (0.57); 215 | 1.7 (1.7); 7 | 8.8 (8.8); 54 |
| `os.walk` with `stat` | 1.6 (1.6); 544 | 8.5 (8.6); 3,455 | 50.8 (63.2); 205 | 65.6 (65.7); 396 |
| `tar` | 3.0 (3.5); 1,047 | 4.3 (4.3); 1,217 | 26.5 (26.5); 90 | 26.1 (26.1); 136 |
| `cp -r` | 3.3 (3.4); 1,061 | 13.5 (16.3); 6,370 | 126.5 (126.5); 494 | 94.8 (94.9); 551 |
| `cat` of one file | 0.03 (0.03); 6 | 0.04 (0.04); 11 | 1.7 (1.7); 6 | 2.1 (2.1); 11 |
| The same, 2 s later | 0.02 (0.02); 6 | 0.04 (0.04); 11 | 1.5 (1.5); 6 | 1.8 (1.8); 11 |

This is exact, and on loopback slower for every tool. Speed comes from `--name-cache 1h`:

| Work | Loopback, before | After | 80 ms, before | After |
|---|---|---|---|---|
| `ls -lR` | 0.10 (0.12); 30 | 0.12 (0.12); 32 | 1.2 (1.7); 7 | 1.5 (1.5); 9 |
| `tar` | 2.0 (2.2); 531 | 0.79 (0.97); 58 | 16.0 (16.1); 48 | 6.2 (6.3); 12 |
| `cp -r` | 2.0 (2.4); 531 | 1.3 (1.5); 120 | 15.9 (15.9); 48 | 6.9 (7.1); 17 |

**Wrong guess:** that `ls -l` and `os.walk` already made one read per file. On loopback `os.walk` nearly did, which hid the six at 80 ms.

Considered and not built:

- Sharing one read among the consecutive lookups of a thread. The second may belong to a later call, relative to a directory descriptor.
- Answering `stat` from the listing while the directory is open. A program can run `put` between the two.
- A signal from `put` to the mounts on its machine. It misses a `put` over ssh or through a gateway.
- Extents in every listing. A directory of large files would take a page for each of them.
- Reading the data of the next small files ahead. By default it would save at most one round trip in five, and it is transfer logic.

## Filling the page cache

The mount stayed at half the rate of `get`. 2 GiB with `dd bs=1M`, cluster and client on 16 cores, two runs each, in seconds:

| Variant | First series | Second series |
|---|---|---|
| `get` to tmpfs | 0.94, 0.87 | 0.83, 0.83 |
| Mount as it was | 1.48, 1.33 | 1.27, 1.06 |
| Kernel read-ahead of 4 MiB (needs root) | 1.32, 1.52 | |
| A daemon that replies without fetching anything | 1.01, 1.23 | |
| Direct I/O | 1.00, 1.23 | |
| Filling, 4 windows of 4 MiB | 1.51, 1.69 | 0.92, 0.80 |
| Filling, 6 windows of 4 MiB | | 0.87, 0.85 |
| **Filling, 3 windows of 8 MiB** | | 0.80, 0.70 |
| Second read, from the page cache | | 0.24 to 0.48 |

**Wrong guesses:** that the limit was our copies, or the two requests that the kernel keeps in flight. A daemon that does nothing
was little faster, and 32 times the read-ahead gained nothing, so `MaxBackground` cannot either. The profile showed `dd` itself
busy: it allocates every 4 KiB page and wakes the daemon, besides copying.

`NOTIFY_STORE` moves that work to other cores. But a reader that finds its pages cached sends no requests, so the daemon would
lose track of it. Each window therefore keeps a gap of 256 KiB, whose read reports the reader's position. A store waits
uninterruptibly for a page that a read has locked, so windows are filled backwards and stop short of the reads. In 40 kills of
the daemon under four sequential readers and a random one, it always exited.

In the first series filling was slower than not filling, and decryption took twice the CPU: a late read made the client's
read-ahead fetch again what the fills had consumed. Read-ahead now continues where it ended.

| Other loads, three runs, seconds | Before | With filling |
|---|---|---|
| 3,000 random reads of 4 KiB | 3.04, 2.92, 3.67 | 3.47, 2.63, 4.04 |
| CRC of 1 GiB through `mmap` | 1.47, 1.31, 1.42 | 0.94, 0.98, 1.00 |
| `dd` of 2 GiB, with the mount on the same two cores | 2.96, 2.62, 2.54 | 2.36, 2.55, 2.39 |

h5py's plane cost 2.9 to 4.1 MB in six runs without the read-ahead change, and 2.7 to 4.1 MB with it. Filling starts only after 24 MiB.

`bench/read -mount` on 16 cores, alternating, in MB/s. The old mount's ratio is far higher here than the 49% on 32 cores.

| | `get` | Mount | Ratio |
|---|---|---|---|
| `72d30f0` | 1,890, 1,964, 1,788 | 1,428, 1,336, 1,457 | 0.76, 0.68, 0.81 |
| `18730a8` | 2,475, 2,136, 2,294 | 2,322, 1,621, 2,430 | 0.94, 0.76, 1.06 |

At 80 ms the network is the limit, and filling changed nothing: 86 MB/s for 512 MiB, against 79 and 91 before.

The read for each path component, and the kernel-only name cache, have since been replaced by [read leases](read-leases.md).
