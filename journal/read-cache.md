# One read cache, and one rule for reading ahead

## The problem

At 80 ms, reading in place took up to 24 times as long as downloading everything. Read-ahead belonged to one open file and knew only sequential runs, so
each stride of h5py and each grid of yt paid its round trips. A gateway opened the file anew for each request, so Python had no read-ahead at all.
Four mechanisms each covered one pattern: a segment cache for `ReadAt`, a window for streams, the mount's page-cache filler, and a prefetcher of small files.

## The rule

A miss earns *credit*: the bytes that the link could have carried while the reader waited. Read-ahead spends credit, and the first use of what it fetched
refunds it, twice over while the reader is faster than the link. Credit is spent only where it would pay for the distance between the reads that earned
it, so reads far apart cause nothing. Directories have accounts too, which are spent on their files in listing order. A read's own range needs no credit.

Considered and not built:

| Option | Why not |
|---|---|
| Count misses in aligned regions of each power of two | A scan starts from nothing in each new region, and stalls there, because hits count for nothing |
| Earn credit for every wait, on read-ahead too | On a slow link read-ahead causes the waits that pay for more of it |
| Large fixed blocks, as in s3fs | They win when one block holds the file, and cost 4.7 s for one plane (below) |
| A cache on disk, shared by processes | The site's depots already are one, and compute nodes may have no disk |

## Results

Seconds, as the median (worst) of three alternating runs on new random data. `bench/wan` emulated 400 Mbit/s and 80 ms, on a 32-core machine under a
load average of 35 to 150 from other work. The reader's site had no depots. Each run had a new agent or mount, and the agent's start is included. The
programs of 19b02c2 read from the same cluster. The peer is s3fs with its defaults, or rclone's mount for yt, on one MinIO without TLS.

| Work | Python | Mount | `get` of all of it | 19b02c2: Python; mount | Peer |
|---|---|---|---|---|---|
| h5py: one 1 MiB plane of 128 MiB | 1.5 (1.7) | 2.2 (2.3) | 3.7 | 2.4; 2.3 | 4.7 |
| h5py: `d[:, 256, :]` of 128 MiB | 5.8 (6.4) | 5.5 (6.1) | 4.5 | 71; 33 | 5.3 |
| h5py: attributes of 300 groups, in 38 MiB | 3.4 (4.2) | 2.9 (3.0) | 2.1 | 45; 51 | 2.1 |
| xarray: a time series from compressed NetCDF | 4.3 (4.6) | 4.0 (4.3) | 3.3 | 23; 32 | 8.5 |
| xarray: maximum of 128 MiB of zarr | 6.5 (6.7) | 6.7 (7.1) | 4.3 | 24; 11 | 8.0 |
| zarr: 1,024 chunks of 16 KiB | 5.7 (7.2) | 3.8 (4.0) | 1.9 | 48; 3.9 | 19 |
| Four dask workers read 128 chunks | 5.8 (5.9) | 6.5 (7.0) | 4.8 | 31; 12 | 31 |
| Four dask workers write 32 chunks | 8.4 (8.4) | | | 8.7 | 7.7 |
| yt: one field of a 64 MiB plotfile | | 4.9 (5.3) | 2.6 | 35 | 36 |

    go run ./bench/wan -mbit 400 go run ./bench/read -wan -python PYTHON -minio MINIO -- --baseline PROGRAM PACKAGE_DIRECTORY

The libraries wrote the files, except the plotfile, which the benchmark writes in AMReX's layout. None is from a real simulation. The rule was written before
they existed; the growth factor and the agent's name cache were chosen after seeing them.

The goal was twice the time of `get`, and never slower than the peer. Two h5py rows miss the second part: s3fs reads those files in one to three
requests without TLS or a catalog, about as fast as `get`, while this rule first waits for several misses. Tiny chunks miss the first part in Python.
A write waits for three sites and a commit, where MinIO has one disk.

## Each part's own effect

Single runs, in seconds. The same program varied by up to a third.

| Change | Without | With |
|---|---|---|
| Read-ahead within a file: attributes in Python; in the mount | 47.9; 44.6 | 5.4; 3.3 |
| Read-ahead of a tree: yt; xarray on zarr in Python | 20.1; 18.9 | 5.1; 6.1 |
| The agent's name cache: tiny chunks; xarray on zarr; dask | 20.0; 9.4; 9.6 | 5.2; 5.9; 6.8 |
| A refund of 2 instead of 3: strides in the mount; yt | 5.7; 6.2 | 5.2; 4.6 |
| The same: MB fetched for 2 MiB of HDF5 chunks, on loopback | 6.4 | 4.3 to 4.8 |
| Connecting to depots before the first read, not kept: attributes in Python; a plane | 3.3, 3.0; 1.6, 1.8 | 3.9, 3.8; 1.6, 1.2 |

**Wrong guesses:** that tripling would be needed to fill a long link, and that bytes were all that Python waited for. With every chunk already in memory,
it still paid a catalog read for each.

## What it costs

- **Memory.** On loopback, a gateway that served 1 GiB to s5cmd peaked at 415 to 733 MiB while the cache could keep 256 MiB, against 228 MiB in 19b02c2, in the
  same time. So it keeps only 160 MiB. A mount that read 2 GiB then peaked at 319 to 340 MiB, and once at 595, against 252 to 321.
  A gateway with 300 stalled readers of different bytes peaked at 648 MiB, and at 502 to 516 once the buffer pools held weak pointers.
- **Bytes.** One read of up to 200 kB through a mount at 80 ms fetches only its blocks. The kernel divides a read of 1 MiB, so that fetched 11 MB.
  A run of adjacent reads is therefore now read ahead only by its own length, or 1 MiB. The table above predates that.
- **A very fast link.** The [page-cache filler](mount.md#filling-the-page-cache) was removed, with 140 lines. `dd` of 2 GiB on loopback took 1.54, 2.09, 1.85 and
  1.60 s without it, 1.33, 1.92, 1.17 and 0.87 s with it on the new cache, and 1.36, 1.46, 1.19 and 0.92 s in 19b02c2. It helps only above 1 GB/s, but
  that is a regression, so it is back: 0.50 to 0.67 s, against 1.05 to 1.15 without it and 0.57 to 0.64 in 19b02c2 (four alternating runs, load 13).
- **Shared fate.** Small files that are read ahead arrive in batches, so one with no reachable replica delayed its batch until the timeout.
  A batch that starts to wait is now cancelled, and a reader of a file that has not arrived fetches it alone.

## Many readers at once

100 readers of 64 KiB ranges on loopback (`bench/read`) waited 7 to 8 ms at the median on an idle 32-core machine, against 5 to 6 in 19b02c2. The first guess was the cache's
mutex, which led the contention profile, but nothing under it was slow. With read-ahead switched off they waited 4 ms. Each miss had earned the whole link's rate for
the time that it queued behind the other 99. A miss that ends while more fetches run than the stream limit allows now earns its file only its own length. A tree's credit is unchanged.

In three alternating runs, the median was then 4 ms against 5 in 19b02c2, and p99 15 to 16 against 15 to 20. The price is that fewer bytes are in the site's cache when a site is paused.
The slowest read was 22 to 26 ms in those runs, but 312 ms in one on a busy machine. The Python workloads were not measured again.

## Tiny files through the mount

`tar` of 10,000 files at 80 ms took 6.1 s (5.1 to 7.5), against 6.6 s (5.9 to 7.4) in 19b02c2 and a goal of 4.4. A trace shows six misses, of 1.0 s in all.
Most of the rest is three FUSE requests for each file, each of which wakes another core: a second `tar`, with everything cached, takes 2.9 s. With
`tar` and the mount pinned to one core, the first took 3.3 s and the second 1.0 s.

Answering `open` with `ENOSYS` would save requests, but the `!UNFINISHED` marker and private files could then be opened, and would fail only when read. It was not built.

A later trace, at a load average of 110 to 250, showed that a walk of that tree waits 2.3 s for the network: 0.17, 0.35 and 0.69 s for three listings, and two round trips for the extents of each of six files.
The last listing now starts when a program lists a directory inside the tree that the last miss loaded. The waits fell from 2.34, 2.43 and 2.23 s to 1.73, 1.89 and 1.63. Six alternating runs of `tar`
took 5.3 to 6.9 s before (median 5.6), and 4.3 to 5.8 s after (5.3). The price is that a walk of one subtree leases the wider tree one miss earlier. Starting it at the miss itself was not built, because a `cat` would pay for it too.
In the mount's profile, 44% of the samples are in context switches and wake-ups, and 15% in our lookup and open.

## Tiny chunks in Python

zarr's 1,024 chunks were all in memory after 2.5 s. The rest was Python: a thread and two connections for each chunk, whose system calls each hand over the interpreter lock.

| Variant, in single runs at a load average of 35 to 150 | Seconds | Python's CPU seconds |
|---|---|---|
| Before | 6.7 to 8.3 | 3.4 to 4.8 |
| The reply to an open includes a file of one block, and a tree of up to 4,096 entries is listed in one request | 6.7, 6.7 | 2.6 |
| **Also, the event loop sends that request itself** | 3.7, 3.3 | 1.3, 1.2 |

Alternating at a load average of about 210, it took 9.3, 8.3 and 9.4 s before, and 3.9, 4.6 and 4.2 s after, where `get` took 1.9 to 2.3.
xarray on chunks of 1 MiB gained nothing: twelve runs took 5.6 to 6.8 s before (mean 6.2), and 5.5 to 7.6 s after (6.6). The later build also had [the rule for busy cores](starved-cores.md).
Six runs with only the Go or only the Python changes did not show whether either causes that difference.

**Wrong guess:** that halving the requests would halve the time.
