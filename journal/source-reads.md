# One read of the source, through one descriptor

## Problem

`put` read each byte three times: for the block hashes that a depot needs before it accepts ranges, for the transfer, and for the MD5. Where ctime cannot be trusted,
a fourth read proved the version. It opened the file for each 256 KiB, 11,465 times a GB. On Lustre each open is a request to the metadata server, and ends the read-ahead.

## Options

| Option | Result |
|---|---|
| Hashes that trail the bytes | Not built. It needs no memory, but the next depot pulls a block while the first still receives it, and must have the hash to name a bad source |
| Buffer a file as a stream is, until its extents are registered | Not built. The memory would have to cover all three hops, and would limit the rate |
| Map the source | Not built. A truncation is a SIGBUS, and every fault is a request on a network file system |
| **A cache that keeps a page from its hashing until it is sent, and re-reads what does not fit** | Chosen. Memory never limits the rate or the result |

The first cache counted reads, and shared the 256 MiB of the process's buffers. Both were wrong. The scheduler hashes about 500 MB ahead on five cores, so 1.7 times the file was read.
And an extent that is sent in one request has no separate hashing, so its pages stayed until the commit: 3 MB files took 334 MiB, against 116 now. The scheduler now marks
the hashing as a preview, and the cache has memory of its own.

## The proof on tmpfs

tmpfs misses writes through a mapping, so its files were read again before their commit. That read follows the transfer, so one large file waits for it.
A read lease is granted only while nobody has the file open or mapped for writing. Holding one would prove the version, but would block a writer for 45 s if `put` is stopped.
So `put` takes a lease for a moment before the first read and after the last, and inotify reports any writer that closed the file in between. Without either, it reads again.
FUSE, SMB and overlayfs keep the second read: other hosts, or mappings of a lower layer, are invisible there.

## Each change's own gain

`put --replicas 1` of files of 250 MB, with the client and four depots on five cores of a busy EPYC with AVX-512. Each row takes one thing out. Cells are the median (worst) of three alternating runs.

| Source | Build | MB/s | Client CPU, s/GB | Bytes read | Peak MiB |
|---|---|---|---|---|---|
| tmpfs, 3 GB | All changes | 1,261 (1,221) | 1.49 (1.51) | 1.0 | 254 |
| | No cache | 1,267 (1,205) | 1.55 (1.66) | 2.0 | 59 |
| | No proof by leases | 1,041 (1,032) | 2.05 (2.07) | 2.0 | 274 |
| | [MD5s](md5-on-demand.md) at any rate, on two cores | 1,065 (1,035) | 2.05 (2.06) | 1.2 | 279 |
| ext4, cached, 3 GB | All changes | 1,289 (1,246) | 1.30 (1.30) | 1.0 | 280 |
| | No cache | 1,339 (1,323) | 1.19 (1.22) | 2.0 | 55 |
| | An open for each read | 1,206 (1,173) | 1.42 (1.44) | 1.0 | 196 |
| bindfs without a page cache, 1.5 GB | All changes | 665 (629) | 2.25 (2.40) | 2.0 | 197 |
| | No cache | 524 (491) | 2.96 (3.35) | 3.2 | 59 |
| | An open for each read | 414 (376) | 3.21 (3.35) | 2.1 | 177 |
| | Before all of them | 359 (346) | 4.77 (4.85) | 4.0 | 58 |

**The cache gains nothing where the kernel has one,** and costs 0.1 s/GB on ext4, mostly for the first touch of its pages. It stays for the file systems on which a read is a request. Lustre was not measured.

**What failed.**

- Huge pages for the cache: 2.16 s/GB against 1.87. This virtual machine probably has to fetch each from its host.
- md5-simd for 500 files of 3 MB: user time fell from 2.1 to 1.7 s/GB, but the rate from 848 to 592 MB/s, and the client took 1.2 GiB instead of 86 MiB. Such files therefore still cost 1.3 s/GB more than large ones.
