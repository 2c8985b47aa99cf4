# Figures of the second release

These are of commit 19b02c2. [Performance](../docs/performance.md) has the current ones.

All figures are with the defaults on: three replicas, TLS, fsync and verified reads. Unless a section says otherwise, each is the
median of three runs on new random data, with the worst run in parentheses, and every downloaded byte was compared with its source.
MB is 10^6 bytes. The machines were AMD EPYC virtual machines. [The last section](#not-measured-on-this-version) lists what has no current figure.

## Wide-area network

Six sites had two depots each, and five of them a manager. Every depot and client had a virtual machine of its own, and the clients were
at sites without a depot. The machines used CUBIC and default socket buffers, and were joined by software tunnels with a round trip of 80 ms, whose
speed varies between runs. Times include the start of the process.

| Network | Links of each machine | Packets | iperf3 to all fast depots at once |
|---|---|---|---|
| Lossy | 400 Mbit/s, 0.1% loss | 1,500 bytes | 387 Mbit/s |
| Unequal | 1 Gbit/s, but 100 Mbit/s and 150 ms at one site, and 50 Mbit/s at another | 9,000 bytes | 990 Mbit/s |
| Slow disks | 2 Gbit/s; depots on disks of 150 MiB/s and 200 IOPS | 60,000 bytes | 1,985 Mbit/s |
| Uncapped | What the tunnels carry | 60,000 bytes | 2,120 to 2,590 Mbit/s, measured before each run |

The table gives percentages of iperf3's rate, for 2,880 MiB on the lossy network and 7 GiB on the others. The peers moved 384 files of 4 MiB over
96 connections, to one server at a fast site that keeps one copy and used no TLS. One tunnel carries about 1 Gbit/s, which limits them in the last two rows.

| Network | `put` | `get` | s5cmd to MinIO; back | `xrdcp` to XRootD; back |
|---|---|---|---|---|
| Lossy | 93 (90) | 96 (96) | 86 (84); 83 (82) | 76 (70); 77 (75) |
| Unequal; five runs of `put` | 94 (91) | 98 (98) | 85 (83); 87 (83) | 79 (77); 75 (62) |
| Slow disks; `put` and `get` at once | 93 (92) | 92 (91) | 25 (21); 39 (37) | 46 (43); 38 (33) |
| Uncapped | 85 (84) | 94 (92) | 49 (46); 36 (34) | 51 (43); 32 (30) |

A depot's machine was lost during the worst lossy `put`. The depots on slow disks had enough memory to serve reads from their page cache. Without a
failure, a `put` sent at most 0.7% of its bytes again.

On the lossy network, a delivery to three followers reached **88% (80%)** in five runs. The peers must upload and then download, which gives 42% and 38%.

With one of the 12 depots silent from the start, and a site with its manager from 30 s on, transfers kept this percentage of their rate:

| Network | `put` | `get` |
|---|---|---|
| Lossy | 99 (96) | 100 (98) |
| Unequal | 92 (91) | 99 (98) |

Short commands ran six times each on 11 depots, at 1 Gbit/s without loss, and with [network hints](../internal/transfer/hints/README.md) from an earlier command.

| Work of a new process | `put`, s | `get`, s |
|---|---|---|
| 1 kB | 0.72 (1.10), or 9 round trips | 0.46 (0.63), or 6 round trips |
| 100 MiB, 1,500-byte packets; iperf3's new connections need 1.6 s | 3.13 (3.96) | 2.51 (2.95) |
| 100 MiB, 60,000-byte packets | 2.65 (2.87) | 2.17 (2.66) |

Delivering 16 outputs of 48 MiB to two readers, with one command each and two at a time, used 42% (40%) of a 500 Mbit/s link with 1,500-byte packets.
Every command pays for slow start and for 8 round trips with the managers; [`put --watch`](../docs/guide.md) pays once.

`bench/links` emulates each of these networks on one machine, and prints every figure beside its roofline:

    go run ./bench/links lossy followers unequal slow-disks fast lossy-faults unequal-faults new-process outputs

## Many clients

`go run ./bench/links -scratch /dev/shm many-writers many-sites` ran on 8-core machines. Cells are the seconds until the last client has finished. `many-sites` ran four times.

In `many-writers`, 100 writers of 4 MiB start at once at four sites, with links of 100 Mbit/s and 80 ms. `many-sites` has 40 sites with one depot each, links from
1 to 100 Mbit/s, and round trips from 10 to 200 ms. Sites have clients in proportion to their links, and a client arrives every 0.1 s. On a new cluster, 20 writers save
32 MiB each. Then 20 more do so beside 80 readers, of whom 40 read the three busiest runs. The bound is the maximum flow over the links, with the real
placement for reads, one copy for each reading site, and the best placement for writes.

| Work | Bound | Time |
|---|---|---|
| `many-writers` | 17.4 | 24.5 (25.4) |
| `many-sites`, writers alone | 12.4 | 60 (69) |
| `many-sites`, writers beside readers | 30.3 | 98 (107) |
| `many-sites`, readers beside writers | 30.3 | 80 (86) |

The 40 sites stay far from their bound. The machine's cores are saturated for much of the phase with readers, and the managers, which share
the full links, can lose their leader for some seconds. The [journal](many-sites.md) has the known causes.

## Compression

Five virtual machines with a depot each, three of them with a manager, were joined to the client's by one shared link of 100 Mbit/s and 80 ms, with
CUBIC and 1,500-byte packets. iperf3 carried 96 Mbit/s over its software tunnels. Each transfer was of copies of real output, and took 21 to 28 s with start-up. The table gives
the rate of uncompressed bytes as a percentage of iperf3's. `go run ./bench/links -data DIRECTORY real-data` emulates this on one machine.

| Data | Ratio of plain zstd level 1 | put | get |
|---|---|---|---|
| AMReX, `example_plt_2d` of olivecha/amrex-kitchen | 1.39 | 135% (134%) | 138% (136%) |
| AMReX, `example_plt_3d` of the same | 2.96 | 271% (266%) | 287% (283%) |
| Warp, the last step of `example-3d` of openPMD/openPMD-example-datasets | 1.27 | 160% (156%) | 165% (162%) |
| Random | 1.00 | 94% (94%) | 96% (95%) |

[The protocol](../docs/depot-protocol.md#compression) lists the cases in which compression is skipped.

## Site cache

With the same far machines and link, the readers' site had two depots and four machines for readers, each with 4 cores. A run was 300 MiB of random data.
Times are those of the last reader, with start-up, as multiples of the link time of one copy. The copies sent include packet headers, which add 0.06.
`go run ./bench/links site-cache` emulates the first four rows on one machine.

| Readers | Time | Copies sent to the site |
|---|---|---|
| One, at a site without depots | 1.03 (1.04) | 1.07 (1.08) |
| One, with an empty cache | 1.03 (1.05) | 1.06 (1.06) |
| Eight at once | 1.14 (1.16) | 1.19 (1.21) |
| One more, afterwards | 0.10 (0.10) | 0.01 (0.06) |
| 100 at once, of 20 runs of 16 MiB; half of them read three runs | 1.17 (1.18) | 1.27 (1.30) |
| Eight, and one of the two depots is killed after 10 s | 1.27 (1.27) | 1.31 (1.31) |
| Eight, and it is paused instead | 1.39 (1.40) | 1.40 (1.47) |

## Trees of small files

Files of 1 KiB, 20 to a directory, over emulated links of 80 ms and 500 Mbit/s with CUBIC, from a site without a manager. The cluster was in memory, on one
32-core machine. Each tool ran on a new mount with the default options.

    go run ./bench/wan -rtt 80ms go run ./bench/trees -wan -scratch /dev/shm

| 100,000 files | Seconds |
|---|---|
| `put` | 10.2 (12.8) |
| `put` again | 3.8 (4.9) |
| `ls -r` | 1.3 (1.4) |
| `get` | 4.2 (4.3) |
| `put` of one more file; the same into an empty tree | 1.4 (1.4); 1.4 (1.4) |
| `get --include` of one file; the same from a tree of one | 0.4 (0.4); 0.4 (0.4) |
| `mv`; `rm -r` | 0.9 (0.9); 0.5 (0.5) |

With a million files (`-files 1000000 -quick`, on 8 shared cores), the last three rows have the same medians to within 0.1 s; the worst `mv` took 1.2 s.

| 10,000 files, in the mount | Seconds |
|---|---|
| `depotfs get`, for comparison | 1.5 (1.5) |
| `cat` of one file | 0.9 (0.9) |
| `find` | 1.8 (2.0) |
| `ls -lR` | 2.7 (3.3) |
| `os.walk` with `stat` | 2.6 (3.2) |
| `tar` | 6.5 (7.0) |
| Every file read, in random order | 6.7 (6.8) |

## Watching a run, and reading it from Python

These ran on one shared virtual machine with 32 vCPUs, under a load average of 35 to 130 from other work, so they are upper bounds.
All but the idle watch used `bench/wan` with 80 ms, 500 Mbit/s, CUBIC, 1,500-byte packets and no random loss. `--min-age` was 2 s.

| Work | Result |
|---|---|
| From the close of a 16 MiB output until a follower holds it, beyond `--min-age`; 21 outputs | 3.29 (4.62) s |
| From the end of that run to the follower's exit | 0.64 (0.68) s |
| A 1 GB run through 100 MB of scratch, with `--remove-source` and a follower | 19.2 (17.9) MB/s; scratch ends empty |
| Idle watch over 1,000,000 files in 10,100 directories, on ext4; three periods of 30 s | 2.8% (2.9%) of a core; 806 MB at its peak |
| A new file in that tree, from close to saved, beyond `--min-age`; 9 files | 1.0 (2.7) s |
| From the end of that run to the watch's exit; one run | 12 s |

Python read a 256 MiB array from another site: a contiguous HDF5 dataset, and a zarr array in uncompressed chunks of 1 MiB. MinIO had one
disk and no TLS. Times are in seconds; a run's time for a plane or a chunk is the median of eight.

| Read | Package | Mount | s3fs on MinIO | The same with 1 MiB blocks |
|---|---|---|---|---|
| h5py: open | 0.81 (1.65) | 0.35 (0.75) | 2.37 (3.80) | 0.95 (0.97) |
| h5py: a 1 MiB plane | 0.84 (0.97) | 0.71 (1.10) | 0.89 (1.58) | 0.22 (0.22) |
| h5py: a 64 MiB slab | 3.32 (3.48) | 4.16 (4.26) | 4.25 (4.26) | 7.24 (7.43) |
| zarr: one chunk | 1.26 (1.27) | 1.43 (1.50) | 0.55 (0.60) | 0.51 (0.60) |
| zarr: 64 chunks | 5.66 (6.07) | 8.68 (8.95) | 2.74 (2.78) | 3.10 (3.94) |

    go run ./bench/wan go run ./bench/watch -wan -outputs 7
    go run ./bench/wan go run ./bench/watch -wan -limit 100MB -size 10MB -outputs 100
    go run ./bench/watch -idle-files 1000000 -idle-time 30s
    go run ./bench/wan go run ./bench/read -wan -python PYTHON -minio MINIO

## Large files and directories

Five managers and 12 depots ran on one 32-core machine, over loopback:
`go run ./bench/catalog -nodes /dev/shm -scratch /dev/shm -count N extents|directory`. Extents and files are 64 bytes. Cells are seconds: one run at a
load average of 30 for the files, and three on a quiet machine for the directory. Another user sent a request every 50 ms. The last column is that
user's median `stat` and `put` in the directory's worst run, which take 2.1 and 5.3 ms when the cluster is idle.

| Command | File of 4,500 extents | File of 450,000 extents | Directory of 100,000 files | Other user, ms |
|---|---|---|---|---|
| `put` | 0.30 | 18 | 8.4 (8.9) | 2.5, 10.3 |
| `get` | 0.14 | 4.9 | 2.6 (2.9) | 2.3, 6.7 |
| `cat` of the last 64 bytes | 0.09 | 0.08 | | |
| `stat -r` | 0.14 | 8.2 | 3.0 (3.5) | 2.4, 6.1 |
| `export` | 0.15 | 6.5 | 2.0 (2.0) | 2.2, 5.7 |
| `refresh` | 0.11 | 2.5 | 1.3 (1.5) | 2.2, 6.0 |
| `verify` | 0.11 | 4.1 | 1.5 (1.7) | 2.4, 6.5 |
| `augment` | 0.42 | 16 | 6.8 (7.2) | 5.7, 8.0 |
| `trim` | 0.37 | 20 | 7.3 (8.2) | 3.7, 9.6 |
| `chmod -R` | 0.05 | 0.05 | 4.8 (5.0) | 2.3, 7.5 |
| From `rm --purge` until the space is back | 1.2 | 9.8 | 9.4 (9.6) | 2.3, 6.5 |
| Peak memory of a manager | 75 MiB | 433 MiB | 277 MiB | |

On a directory of 1,000,000 files, `mv`, `rm -r`, `trash restore` and `du` each took 0.05 to 0.11 s (three runs, load average 117).

[Migrating a catalog](../docs/formats.md#migration-from-format-1) of 10 million files took 83 s in one run on a quiet machine:
`go test ./internal/manager/catalog -run '^$' -bench Migration -benchtime 10000x`. With 30 million allocations, at a load average of 130, it took 216 s.

## Renewal on 1,000 depots

`bench/scale` runs 1,000 depot processes at 40 sites, whose capacities differ tenfold, and five managers. It saves 5 million allocations of 64 bytes, with a
maximum lease L of 60 s, and asks the depots about every one at the end. Each row is one run on an 8-core machine, over loopback and on tmpfs.

| Command | Conditions | Least lease left | Result |
|---|---|---|---|
| `go run ./bench/scale cpu -max-lease 60s -duration 35s` | No faults | 0.65 L | 289,000 renewals/s, at 5.8 CPU seconds per million for all nodes |
| `go run ./bench/scale storm -duration 5m` | Eight users. A tenth of the depots is always paused, each for up to 15 s. Every minute, one or two managers are killed for 30 s | 0.35 L | No lease lapsed. `put` took 32 ms at the median, 0.98 s at p99 and 5.3 s at worst. The slowest read took 8.4 s |

## 50 million allocations

`go run ./bench/scale catalog -duration 6m` saves 10 million files on the same 1,000 depots, with L = 10 min. In one run on a busy 32-core machine, on tmpfs, that took
669 s. No lease lapsed, and the depots had every replica at the end.

| | Empty cluster | Loaded cluster |
|---|---|---|
| `put` of 64 KiB, median (p99) | 9.0 ms (27) | 10.2 ms (41) |
| `stat` | 2.8 ms (6.9) | 2.9 ms (9.3) |
| `ls` of 20 files | 3.0 ms (6.7) | 3.2 ms (9.6) |
| Least lease left, probed on 829 depots | | 0.61 L |
| Peak memory of a manager, before the final check | 229 MiB | 2,982 MiB |
| Private memory of a depot, median (largest, with 710,000 allocations) | 6.0 MiB (7.9) | 20 MiB (185) |

## Repair

A site of 40 depots is killed, on emulated links of 80 ms with CUBIC and 1,500-byte packets. The runs had ten cores of a shared 32-core machine, and depots
on tmpfs. The share of the surviving links counts from the end of the W/8 wait, and includes the ramp-up and the last stream's tail.

| `go run ./bench/repair` with | Result | Median (worst) of three |
|---|---|---|
| `-sites 9 -mbit 100 -size 2000MB -repair-window 40s` | Share of the idle links | 68% (67%) |
| The same, and `-loss 0.001` | Share of the idle links | 70% (60%) |
| `-sites 12 -users -size 600MB` | Users' goodput during repair | 98%, in one run. All at k after 96 s, with W = 120 s |

On six busy cores, one run each of the first two rows reached 54% and 35%.

## Racing users

    go run ./test/fault -seed 1 -clients 100 -dead-depots 2 -duration 30s

This variant of the [fault run](../docs/guarantees.md#checking-them) kills 2 of 16 depots as the load starts, while managers still list them as online.
The 100 clients race on 6 shared files, and each has 12 of its own. Seeds 1, 2 and 3 pass every check.

Latency in ms for seeds 1 / 2 / 3, over loopback, with all clients and nodes competing for one 4-core virtual machine. Files are up
to 900 KiB. `augment` and `trim` include the wait for the replicas; conflicts, refusals and "not found" answers are counted.

| Request | p50 | p99 | Maximum |
|---|---|---|---|
| `stat` | 141 / 189 / 134 | 940 / 1,102 / 979 | 2,423 / 1,714 / 2,484 |
| `get` | 457 / 654 / 437 | 3,759 / 4,001 / 3,956 | 5,174 / 5,184 / 5,373 |
| `put` | 725 / 822 / 640 | 2,904 / 7,549 / 2,820 | 5,165 / 8,882 / 4,872 |
| `augment` | 713 / 930 / 725 | 2,556 / 3,311 / 2,433 | 2,773 / 3,887 / 4,748 |
| `trim` | 705 / 872 / 713 | 1,647 / 3,812 / 1,978 | 2,418 / 4,316 / 3,977 |
| `rm` | 161 / 212 / 154 | 647 / 973 / 612 | 647 / 973 / 612 |

## Limits on a client

With `--bwlimit 25MB` on the client or on a depot, a file of 200 MB moved at 24.2 to 24.8 MB/s in `put`, `get` and `augment` (one run each, over
loopback on a loaded machine).

With no memory limit, a gateway peaks at about 540 MiB resident for 300 stalled readers, and a mount at 440 MiB for 500 open files:
`go test -tags interop -v -run ManyReaders ./test/interop`.

## Not measured on this version

No run has used real wide-area links, a link above 2.6 Gbit/s, 40 sites on separate machines, leases of hours or terabytes of data. The following benchmarks have
been run only on an earlier version; the [journal](first-release-figures.md) has those results and their methods.

| Subject | Benchmark |
|---|---|
| One machine, beside MinIO and SeaweedFS | `bench/deliver` |
| The S3 gateway | `bench/deliver -gateway` |
| Range reads and sequential reads in the mount | `bench/read` |
| Repair on forty machines, and after the loss of two sites | `bench/repair` |
| Failure of the leader | `bench/catalog failover` |
| 100 clients on separate machines | `bench/clients` |
