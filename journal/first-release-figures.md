# Figures of the first release

These are the measurements of commit 8690089 that have not been repeated, with their methods and the goals of that time, and then the comparisons of
later builds with it. [Performance](../docs/performance.md) has the current figures. All are with three replicas, TLS, fsync and verified reads.
Unless a section says otherwise, a cell is the median (worst) of three runs.

## One machine

A virtual machine with 32 AMD EPYC vCPUs (no AVX-512) and one virtual disk ran the clients, 5 managers and 12
depots over loopback. The peers ran in the same run, without TLS, driven by s5cmd: MinIO with 3 data
and 3 parity shards, and SeaweedFS with 3 unsynced replicas.

| Work | Result | Reference | Target | Met |
|---|---|---|---|---|
| 4 GiB file delivered with `--follow`, on tmpfs | 1,527 (1,473) MB/s | MinIO, put then get: 828 | 2.5x | no: 1.8x |
| The same as put, then get | 1,279 (1,258) MB/s | | | |
| 4 GiB put, depots on one disk | 641 (629) MB/s | synced fio after each run / 3: 782 | 90% | no: 82% (76%) |
| CPU of the client and all nodes, put | 11.7 (11.8) s/GB | MinIO 12.3 | 8 | no |
| The same for get | 4.3 (4.4) s/GB | MinIO 4.1 | 2.5 | no |
| Client on 4 cores and 512 MiB, put | 1,496 (1,466) MB/s | | 1,125 | yes |
| The same for get | 1,553 (1,527) MB/s | | 1,125 | yes |
| 5,120 files of 64 KiB, depots on disk, put | 7,400 (7,060) files/s | SeaweedFS 2,920 | 2x | yes: 2.5x (2.4x) |
| The same for get, to tmpfs | 15,780 (15,030) files/s | SeaweedFS 5,070 | 3x | median only: 3.1x (2.96x) |
| Busiest depot paused during a 4 GiB put | 1.34 (1.44) s added | | 2 s | yes |
| The same during a 4 GiB get | 0.18 (0.21) s added | | 2 s | yes |
| 100 clients with 40 MiB each, put | 1,543 (1,540) MB/s | one client: 2,195 | 80% | no: 70% |
| The same for get | 3,244 (3,179) MB/s | one client: 3,065 | | |
| Their slowest client's rate / median | put 97% (88%), get 92% (92%) | | 50% | yes |

The host has other tenants. It was busy during the runs on 4 cores, and when it was busiest the delivery fell to 1,116 (1,032) MB/s.
The limit of 512 MiB is `RLIMIT_DATA`, which covers the client's heap and stacks but not the page cache. Under it, with
one 2 GiB file, `put` peaked at 59 MiB resident (86 MiB from standard input), and `get` at 122 MiB.
The fio reference is 16 large files synced every 64 MiB, whereas depots created and synced one file per 4 MiB extent.
The [journal](baseline.md) compares that release with the first working version.

A directory of 200,000 files of 64 bytes is saved in 6.6 (8.0) s, timed with `put` alone on one data set.

    deliver() { go run ./bench/deliver -scratch /dev/shm -warm-memory 20GiB "$@"; }
    deliver -workload large [-follow] [-s3-endpoint URL]                               # delivery, CPU
    deliver -workload large -depots /tmp                                               # one disk
    deliver -workload large -client-prefix 'prlimit --data=536870912 taskset -c 0-3'   # small client
    deliver -workload small -size 320MiB -depots /tmp [-s3-endpoint URL]               # small files
    deliver -workload large -pause put                                                 # paused depot
    deliver -workload large -writers 100 -size 40MiB                                   # 100 clients

The delivery and the 100 clients are limited by CPU. A delivery costs 16 CPU seconds per GB, so 32 vCPUs cannot pass
2,000 MB/s, which is 2.4 times MinIO. A put crosses three TLS connections and is hashed four times. Its
largest costs are the kernel's socket calls (22%), AES-GCM (19%), writes to tmpfs (17%), BLAKE3 (16%)
and copies in and under TLS (6%). These alone exceed the target of 8 s/GB; the
[journal](depot-data-path.md) has the profile.

## Depot

    TMPDIR=/dev/shm go test ./internal/depot -run '^$' -bench .

The client and the depots run in one process, with TLS, hashing and syncs; CPU is their sum. A store goes through three depots
on one file system. Figures are the median (range) of three runs on a 32-vCPU AMD EPYC virtual machine with ext4 on one
virtio disk, with memory touched just before each bulk store. Other work kept the load average at 7 to 20; rows marked * ran
at over 100.

| Work | Streams | Rate | CPU |
|---|---|---|---|
| Store 32 MiB, tmpfs | 8 | 2,592 (2,583-2,609) MB/s | 8.4 s/GB |
| Store 32 MiB, disk | 8 | 923 (905-1,086) MB/s | 7.4 s/GB |
| Store 32 MiB, disk | 1 | 347 (313-375) MB/s | 7.4 s/GB |
| Store 64 KiB, 64 to a request, disk | 8 | 11,100 (10,800-11,900) items/s | 9.3 s/GB |
| Store 64 bytes, 4,096 to a request, disk * | 8 | 238,000 (146,000-243,000) items/s | 17 µs/item |
| Load 32 MiB, tmpfs | 8 | 6,756 (6,681-6,831) MB/s | 2.0 s/GB |
| Load 64 bytes, 4,096 to a request, cached * | 8 | 640,000 (547,000-730,000) items/s | 3.4 µs/item |
| Refresh 50,000 keys, disk * | 1 | 1.14 (1.12-1.27) million keys/s | 0.81 µs/key |

Right after the bulk disk rows, 24 `dd conv=fdatasync` writers reached 2,456 (2,344-2,706) MB/s, which is 819 MB/s for three copies.

## Downloads

The cluster and the client shared 16 cores of an AMD EPYC virtual machine whose other cores and disk were in use. Figures are the
median (worst) of three runs. A `get` of 2 GiB on 16 streams peaked at 108 MiB resident.

### Range reads

100 readers on one client read 64 KiB at random offsets of 16 files with Zipf popularity, 5,000 reads a run. Eight sites were
80 ms apart on emulated links. As root: `go run ./bench/wan -mbit 10000 go run ./bench/read -wan`.

| State | p50, ms | p99, ms | Slowest read, ms |
|---|---|---|---|
| Cold client | 117 (117) | 413 (415) | 433 (434) |
| Warm and healthy | 116 (116) | 120 (120) | 329 (330) |
| The writer's site paused | 116 (116) | 178 (243) | 450 (495) |

### Mount

| Work | Result | Command |
|---|---|---|
| Sequential read of 2 GiB | 2,269 (2,157) MB/s, 100% (95%) of the rate of `get` | `go run ./bench/read -mount -size 2GiB -scratch /dev/shm` |
| Sequential read at 80 ms | 237 (235) MB/s, 61% (57%) of the rate of `get` | The same with `-wan`, under `bench/wan` as above |
| One 0.5 MB plane of a 134 MB file | h5py fetches 3.6 (4.1) MB, astropy 1.5 (1.5) MB | `go test -tags interop -v -run Mount ./test/interop` |

### Cost of syncing

Seconds for `depotfs get`, with the depots on tmpfs:

| Tree | Destination | Default | `--no-sync` |
|---|---|---|---|
| One file of 2 GiB | tmpfs | 0.90 (0.92) | 0.89 (0.92) |
| | ext4, six runs | 2.41 (4.71) | 2.17 (2.61) |
| 5,120 files of 64 KiB | tmpfs | 0.31 (0.36) | 0.30 (0.33) |
| | ext4 | 1.10 (1.32) | 0.31 (0.34) |

## S3 gateway

One virtual machine with 32 AMD EPYC cores, on loopback. The client is s5cmd 2.3.0 over plain HTTP, with 128 workers and parts of 64 MiB.
depotfs has 12 depots at 6 sites, k = 3, with TLS between its nodes. Each peer has 6 storage processes, and took turns with depotfs on
new random data. Every download was compared with its source. Cells are the median (minimum-maximum). The depotfs rows are from its
turns with SeaweedFS: five runs each, on a host with other tenants. Garage and MinIO had three, at another time.

| System | Data on | Put 2 GiB, MB/s | Get 2 GiB, MB/s | Put 5,000 x 64 KiB, files/s | Get, files/s |
|---|---|---|---|---|---|
| depotfs gateway | tmpfs | 1,369 (1,084-1,427) | 1,181 (1,160-1,240) | 3,743 (3,528-3,939) | 5,237 (5,080-5,540) |
| SeaweedFS 4.18, 3 replicas | tmpfs | 932 (580-937) | 1,223 (1,159-1,296) | 3,174 (3,069-3,296) | 5,318 (5,140-5,826) |
| Garage 2.2.0, 3 replicas | tmpfs | 416 (407-425) | 461 (411-477) | 1,041 (956-1,052) | 2,051 (1,991-2,067) |
| MinIO 2025-01-20, 3 data + 3 parity | tmpfs | 1,848 (1,787-2,004) | 1,404 (1,386-1,486) | 2,801 (2,656-2,830) | 3,072 (2,865-3,078) |
| depotfs gateway | one disk | 439 (136-657); second series 240 (150-550) | 1,143 (814-1,561) | 3,442 (3,283-3,606) | 5,672 (5,464-5,887) |
| SeaweedFS 4.18, 3 replicas | one disk | 637 (469-931); second series 930 (720-1,020) | 1,164 (955-1,552) | 3,283 (3,221-3,328) | 5,599 (5,483-5,940) |
| SeaweedFS, with the following `sync` | one disk | 370 | | 2,690 | |
| Garage 2.2.0, 3 replicas | one disk | 296 (292-306) | 420 (417-433) | not measured | not measured |
| MinIO 2025-01-20, 3 data + 3 parity | one disk | 747 (659-868) | 1,397 (1,274-1,403) | 656 (610-656) | 1,730 (1,638-1,911) |

MinIO stores twice the bytes, the others three times. The host was busy during Garage's row on disk: depotfs had 483 and 1,143 MB/s beside it.

- **Puts** beat SeaweedFS, except for the large file on disk. depotfs syncs every replica before it answers.
  This SeaweedFS release does not sync data that arrives through S3; its last row adds the median `sync`, 2.44 s and 0.34 s.
- **The large put to disk has no typical rate** on these virtual machines. Its median was 31% below SeaweedFS's in the first series, and
  74% below in the second, on another machine, where six of nine puts took 8 to 14 s and the others 4 s.
- **The virtual disk** takes 2,543 (2,490-2,687) MB/s from `fio` with a final sync, which allows 848 MB/s for three replicas. At times it
  [drops to about 420 MB/s](s3-gateway.md#the-puts-near-200-mbs), for plain synced files too, which allows 140 MB/s. What
  triggers that is not established. A slow put can also write up to 18% more bytes. SeaweedFS's put does not wait for the disk.
- **Gets** are between 3% slower and 1% faster than with SeaweedFS, and the ranges overlap. s5cmd limits both systems.

With fewer workers SeaweedFS is faster, because a get waits for a quorum of managers, and a put also for its depots' syncs and a manager's
check of them. These are files/s on disk, from five runs each. A lone request for 64 KiB takes 9.6 ms to put and 4.6 ms to get
(medians of 101 with curl; at worst 23.1 and 8.5 ms).

| Files | Workers | Put, depotfs | Put, SeaweedFS without `sync` | Get, depotfs | Get, SeaweedFS |
|---|---|---|---|---|---|
| 250 x 2 MiB | 32 | 253 (242-270) | 412 (358-416) | 1,093 (982-1,253) | 1,250 (1,205-1,436) |
| 5,000 x 4 KiB | 32 | 2,079 (1,952-2,136) | 3,021 (2,883-3,075) | 3,997 (3,895-4,311) | 4,984 (4,620-5,226) |
| 500 x 64 KiB | 4 | 481 (456-484) | 566 (541-591) | 1,210 (1,117-1,241) | 1,630 (1,540-1,658) |

To repeat a row, put the peer's keys in the `AWS_*` variables:

    go run ./bench/deliver -gateway -scratch /dev/shm -warm-memory 8GiB -workload large -size 2GiB -s3-endpoint PEER_URL
    go run ./bench/deliver -gateway -scratch /dev/shm -warm-memory 2GiB -workload small -size 320000KiB -s3-endpoint PEER_URL
    fio --name=w --directory=DIRECTORY --rw=write --bs=4M --size=512M --numjobs=12 --end_fsync=1 --group_reporting

`-depots DIRECTORY` puts the cluster on a disk, and `-file-size` and `-s3-workers` vary the small files. The gateway's memory grows with
the number of concurrent transfers, not with the size of objects: its resident peak was 246 MiB for the small files, and then 676 MiB
for a put and a get of 2 GiB (medians of three). A gateway that served only that get peaked at 307 MiB.

## Catalog

Unless a section says otherwise, figures are from one 32-core AMD EPYC virtual machine that was running other work (load average
36 to 150), with five managers and 12 depots.

### Applying commands

Measured on the first release (commit 8690089), whose catalog had format 1, and not repeated.
`go test ./internal/manager/catalog -run '^$' -bench Apply -benchtime 300x`, median (worst) of three: 53,800 (51,800) small files/s and
102,000 (89,800) extents/s. With `-benchtime 10000x`, one run applied 10 million files and 30 million allocations at 40,100 files/s,
in a process that peaked at 283 MiB.

With `-bench OneExtent -benchtime 30000x` (medians), finding one extent took 8 µs in a file of 4,500 extents and 24 µs in one of 450,000, and committing
one repair 141 µs and 171 µs.

### Leader failure

One hundred users each repeat a 4 KiB `put`, a `stat`, an `ls` and a read, without pause. The leader is killed three times and paused
for 6 s three times. No request failed.

| Cluster | Command | Requests/s | Slowest request at each fault, s |
|---|---|---|---|
| Emulated links of 80 ms | `go run ./bench/wan -rtt 80ms -mbit 1000 go run ./bench/catalog -wan failover` | 211 to 281 | 2.0, 2.0, 2.2, 2.3, 2.3, 2.3 |
| 1,000 depots; twenty 4-core machines; no added delay | `go run ./bench/catalog -config FILE -count 10 failover` on ten machines | 2,052 to 2,749 | 2.1, 1.6, 1.0, 0.9, 0.9, 0.8 |

### Many clients

Measured on the first release (commit 8690089), with BBR and that release's stream limit, and not repeated.
Ten machines ran 100 depots each, at 40 sites in all, and ten others ran 10 clients each. They have 4 and 2 vCPUs, and are capped at
500 Mbit/s and joined by software tunnels with 60,000-byte packets, whose speed varies between runs. On each client machine:

    go run ./bench/clients -config FILE -phase put|get -seed N -count 10 -size 40MiB -start-at TIME

The total is all bytes over the slowest client's time. The roofline is 618 MB/s (one 8 s run of iperf3 between all 100 pairs of
machines), divided by three for `put`. Cells are the median (worst) of three runs.

| Work per client | MB/s | Of the roofline (goal 80%) | Slowest rate / median (goal 0.5) |
|---|---|---|---|
| `put` 40 MiB | 177 (172) | 86% (83%) | 0.82 (0.82) |
| `get` 40 MiB | 521 (519) | 84% (84%) | 0.83 (0.83) |
| `put` 160 MiB, one run | 197 | 96% | 0.92 |
| `get` 160 MiB, one run | 558 | 90% | 0.90 |

[Performance](second-release-figures.md#wide-area-network) has the present figures for one client, and for 100 on one machine.

Without the cap, an earlier build reached 445 (404) MB/s for `put` and 1,238 (1,208) for `get`, with the slowest client at 0.94 (0.93) and
0.64 (0.60) of the median. That roofline was not measured.

## Repair

Each site's link is 50 Mbit/s at 80 ms, and the site that fails has 40 depots. No run lost an extent.

One 32-core AMD EPYC machine, with emulated links and 12 sites; two to six runs shared it at a time. The command is
`go run ./bench/repair -sites 12` with the flags shown; it needs root or `unshare -r`. Median and worst of three runs.

| Scenario | Flags | Target | Median | Worst |
|---|---|---|---|---|
| Users' goodput during repair | `-users -size 600MB` | 80% | 95% | 90% |
| Time until all at k, under that load | | W = 120 s | 93 s | 94 s |
| Repair on idle links, share of their capacity (five runs) | `-size 1500MB -repair-window 40s` | 70% | 73% | 71% |
| Bytes copied per byte lost | | 1.1 | 1.000 | 1.004 |
| Two sites lost: no extent on a last replica | `-lost-sites 2 -size 600MB -repair-window 40s` | | 5.9 s | 6.5 s |
| Two sites lost: all at k | | W = 40 s | 22.1 s | 22.3 s |
| Copied per byte offline, for a 5 s outage | `-outage 5s -size 600MB` | | 0.000 | 0.000 |

Forty 2-core virtual machines, one for each site, with 1,000 depots (2 to 40 a site), 4 MiB extents and W = 120 s. The cluster was set
up as in [deployment](../docs/deployment.md). Users were two loops of `put` and `cat` at each site, with every download checked; none of their
2,765 transfers failed. The machines' network and processor speeds vary between runs. Median and worst of three runs.

| Scenario | Target | Median | Worst |
|---|---|---|---|
| About 1.6 GB lost under load: users' goodput during repair | 80% | 93% | 90% |
| Time until all at k | W = 120 s | 110 s | 110 s |
| Bytes copied per byte lost | | 1.08 | 1.18 |
| About 6.3 GB lost, idle links: share of their capacity | 70%, **missed** | 57% | 55% |
| Bytes copied per byte lost | 1.1 | 1.006 | 1.015 |

The share of capacity counts from the end of the W/8 wait, and includes the ramp-up and the last stream's tail. The forty-machine runs
used a minimum of four streams a link, and have not been repeated with six.

On a default local cluster with 16 cores, 200,000 files of 100 to 1,099 bytes take, as median (worst) of three runs:

| `put` | `augment` | `trim` |
|---|---|---|
| 6.7 (7.5) s | 9.8 (9.9) s | 9.2 (9.9) s |

## Scale

Figures marked "present catalog" are from one run on a virtual machine of 8 cores, on tmpfs. All others were measured on the first release
(commit 8690089), whose catalog had format 1, and have not been repeated.

`bench/scale` runs 1,000 depot processes at 40 sites of 2 to 40 depots, whose capacities differ tenfold, and five managers. It
saves real allocations of 64 bytes through `put`, with three replicas, TLS and fsync. "Least lease" comes from probing up to eight
allocations on each depot, as a fraction of the maximum lease L. At the end, the depots are asked about every loaded allocation.

| Setup | Hardware |
|---|---|
| One machine | A 32-core AMD EPYC virtual machine with 125 GiB. "Busy" means other work, at a load average of 50 to 230. "Shared" means 16 of its cores, also used by other work |
| Eleven machines | Five 4-core virtual machines with a manager each, five with 200 depots each, and a client, on software tunnels with no added delay. The benchmark takes `-config FILE`, and a script caused the faults |

### Renewal under faults

`go run ./bench/scale storm`: 5 million allocations, L = 60 s, for 10 minutes, with eight users. A tenth of the depots is paused at
all times, each for up to 15 s. Every minute, one or two managers are killed for 30 s.

| Setup, one run each | Lapses; failed requests | Least lease | `put` median, p99, maximum | Slowest read |
|---|---|---|---|---|
| Present catalog, 5 minutes | 0; none reported | 0.35 L | 32 ms, 0.98 s, 5.3 s | 8.4 s |
| One machine, shared, on tmpfs | 0; 0 | 0.34 L | 15 ms, 0.57 s, 1.7 s | 5.1 s |
| Eleven machines, also running a cluster of 50 million allocations | 0; 0 | 0.33 L | 34 ms, 2.1 s, 8.7 s | 5.8 s |

The [journal](renewal-scheme.md) has three more runs, with a slower takeover between managers. A read has to wait when all three of its depots are paused.

### Cost of renewal, and the shortest lease

`go run ./bench/scale cpu -max-lease L -duration 35s` (30s for the short leases): 5 million allocations on one machine, no faults.
The CPU time is that of all nodes, with heartbeats, audits and the benchmark's probes.

| L | Runs | Renewals/s | CPU s per million | Least lease |
|---|---|---|---|---|
| 60 s | present catalog | 289,000 | 5.8 | 0.65 L |
| 60 s | three, shared | 286,000 | 4.8 (worst 5.0) | 0.66 L |
| 10 s | one, busy | 1,730,000 | 2.4 | 0.65 L |
| 5 s | one, busy | 3,430,000 | 2.1 | 0.62 L |
| 3 s | one, busy | 5,760,000 | 1.8 | leases expired |

At L = 60 s this misses the goal of 3 s per million. Without the benchmark's probes it is 4.3 s (worst 4.5). About half is the
cost of the same cluster when empty; less that, it is 2.4 s (worst 2.5).
At L = 3 s the machine's CPUs were saturated, and the cluster got 10 cores.

### 50 million allocations

`go run ./bench/scale catalog -duration 8m`: 10 million files, L = 10 min. One run on one machine, on tmpfs; saving the files took
372 s. Other benchmarks shared the machine for much of the loaded phase, but not for the empty one.

| | Empty cluster | Loaded cluster |
|---|---|---|
| `put` of 64 KiB, median (p99) | 8.8 ms (39) | 8.2 ms (76) |
| `stat` | 2.7 ms (4.9) | 2.3 ms (17) |
| `ls` of 20 files | 2.9 ms (5.9) | 2.5 ms (18) |
| Least lease, on 900 depots | | 0.67 L |
| Lapses and missing replicas | | none |
| Disk of a manager | | 3.8 GiB |
| Peak memory of a manager, before the final check | 161 MiB | 1,241 MiB |
| Private memory of a depot, median (largest, with 820,000 allocations) | 4.6 MiB (7.5) | 18 MiB (166) |

Managers have a soft memory limit of 1.75 GiB, which `GOMEMLIMIT` overrides. Without it, on eleven machines, one peaked at
2.6 GiB and the least lease was 0.58 L. On one machine, this scenario needs about 40 GB of disk.

### Starting 1,000 depots

`go run ./bench/scale startup`, which is also the first phase of `cpu`, on one shared machine:

| | Median | Worst of three |
|---|---|---|
| Ready for uploads | 8.1 s | 8.5 s |
| Private memory of the median idle depot | 4.6 MiB | 4.6 MiB |
| Private memory of the largest idle depot | 5.7 MiB | 5.8 MiB |
| CPU of the idle cluster | 0.71 cores | 0.78 cores |

### Sizing for 600 depots and 200 TB a week

These are extrapolations. No run used real wide-area links, leases of hours, or terabytes of data.

| Quantity | Estimate | Basis |
|---|---|---|
| Allocations per week of data kept | 9 million | 200 TB in 64 MiB extents, three replicas; add three per small file |
| Renewals for 50 million allocations on 1 h leases | 47,000/s, about 0.1 core in all | 3.4 sweeps per lease, 2.1 CPU s per million |
| Renewal traffic for the same | 0.8 MB/s in all | 16 bytes per key |
| Manager | 4 cores, 4 GiB, 20 GB of SSD | Measured above; the disk leaves room for compaction and a snapshot |
| Depot with 100,000 allocations | under 100 MiB | The largest depot process used 43 to 86 MiB when the fullest held about that many |

## Dashboard

Measured on the first release (commit 8690089) with curl, three requests in each state, on `depotfs cluster up --sites 40 --depots-per-site 25`. The machine was a
shared 32-core AMD EPYC at a load average of about 110. The large file was saved with `put --extent-size 64`.

| Page | Healthy | One site down, 650,000 extents below k | Size |
|---|---|---|---|
| Cluster, 1,000 depots | 15-17 ms | 4.3 s, then 22-23 ms from the manager's cache | 73 kB |
| Directory of 200,000 files, first or late page | 10-22 ms | 15-38 ms | 49 kB |
| File of 450,000 extents | 4.2-4.7 s | 5.1-6.4 s | 96 kB |
| Zoom to its last column | 40-57 ms | 41-81 ms | 49 kB |

The dashboard's peak resident memory was 57 MiB.

## Commit 2e87349 beside the first release

### Wide-area network

Six sites had two depots each, and five of them a manager. Every depot and client had a virtual machine of its own, and the clients were
at sites without a depot. The machines used CUBIC and default socket buffers, and were joined by software tunnels with a round trip of 80 ms, whose
speed varies between runs. Times include the start of the process.

| Network | Links of each machine | Packets | Percentages are of |
|---|---|---|---|
| Lossy | 400 Mbit/s, 0.1% loss | 1,500 bytes | 386 Mbit/s, which iperf3 carried with 96 streams |
| Unequal | 1 Gbit/s, but 100 Mbit/s and 150 ms at one site, and 50 Mbit/s at another | 60,000 bytes | 1 Gbit/s |
| Slow disks | 2 Gbit/s; depots on disks of 150 MiB/s and 200 IOPS | 60,000 bytes | 2 Gbit/s |
| Uncapped | What the tunnels carry: 1.35 to 2.04 Gbit/s for iperf3 with 32 streams | 60,000 bytes | |

A transfer was 2,880 MiB on the lossy network and 7 GiB on the others. The first release moved 500 MiB on the lossy network,
7 GiB on the uncapped one and 3 GiB on the others, so its start-up weighs more.

| Network | Work | Result | First release | Target | Met |
|---|---|---|---|---|---|
| Lossy | put | 92% (91%) | 19% (18%) | 92% | median only |
| | get | 96% (96%) | 33% (32%) | 92% | yes |
| | delivery to three followers | 84% (80%) | | 88% | no |
| Unequal, five runs | put | 91% (82%) | 54% (44%) | 88% in the worst | in four runs |
| | get | 97% (97%) | 91% (90%) | 88% in the worst | yes |
| Slow disks, with no readers during the put | put | 83% (79%) | 41% (40%) | 88% | no |
| | get | 93% (87%) | 80% (80%) | 88% | median only |
| Uncapped | put, Gbit/s | 2.13 (1.62) | 1.94 (1.78) | 90% | unknown: the path varies too much |
| | get, Gbit/s | 2.29 (2.25) | 2.28 (2.16) | | |

On the lossy network, s5cmd with 96 connections moved 1,500 MiB to one MinIO, which keeps one copy and used no TLS, at 82% (81%), and back at 78% (77%). That is a
delivery of 40%. A `put` sent at most 0.04% of its bytes again on the lossy network, 0.6% on the unequal one, and 3.4% on the uncapped one; the target is 1%.

In the next runs, one of the 12 depots was silent from the start, and a site with its manager from 30 s into the `put`. The
[journal](link-layer.md#misses-of-the-first-version-and-their-causes) has what is known about each miss.

| Network | put, of its rate without faults | Target | Met |
|---|---|---|---|
| Lossy | 85% (65%) | 85% in the worst | no |
| Unequal | 45% (45%) | 85% in the worst | no |

Short commands ran on the same kind of machines, without loss, and with [network hints](../internal/transfer/hints/README.md) from an earlier command.

| Work | Result | First release | Target | Met |
|---|---|---|---|---|
| put of 1 kB from a new process, 1 Gbit/s | 0.71 s, or 9 round trips | 1.71 s | 12 round trips | yes |
| The same for get | 0.45 s, or 6 round trips | 0.69 s | 8 round trips | yes |
| put of 100 MiB | 2.38 (2.54) s | 5.16 (5.32) s | 2.6 s | yes |
| The same for get | 1.95 (2.37) s | 3.23 (3.53) s | 2.0 s | median only |
| Delivery to one reader of 16 outputs of 48 MiB, one command each, two at a time, 500 Mbit/s | 47% (46%) of the link | 31% (29%) | 75% | no |

With 100 writers of 4 MiB on one emulating machine, `put` is slower than in the first release: 28 to 29 s against 20 to 22 s.
No link above 2.3 Gbit/s, and no cluster of 40 distant sites, has been measured with the present client.

`bench/links` emulates each of these networks on one machine, and prints every figure beside its roofline:

    go run ./bench/links lossy followers unequal slow-disks fast lossy-faults unequal-faults new-process outputs

### Trees of small files

Seconds at 80 ms and 500 Mbit/s, with CUBIC, for files of 1 KiB, 20 to a directory, from a site without a manager: the median (worst) of three
runs, and one run of the first release. Each tool ran on a new mount with the default options, and was stopped after 10 s. The clusters of the
two tables ran side by side, in memory, on one 32-core AMD EPYC virtual machine whose host was busy.

| 100,000 files | Now | First release |
|---|---|---|
| `put` | 13.8 (16.5) | 21.1 |
| `put` again | 7.0 (8.6) | 21.1 |
| `ls -r` | 1.4 (1.4) | 8.8 |
| `get` | 4.4 (6.2) | 8.5 |
| `put` of one more file; the same into an empty tree | 1.4 (1.4); 1.4 (1.4) | 13.1; 2.2 |
| `get --include` of one file; the same from a tree of one | 0.4 (0.4); 0.4 (0.4) | 12.0; 0.4 |
| `mv`; `rm -r` | 0.9 (0.9); 0.5 (0.5) | not measured |

| 10,000 files | Now | First release |
|---|---|---|
| `get`, for comparison | 1.4 (1.7) | 2.1 |
| `cat` of one file in the mount | 0.9 (0.9) | 1.2 |
| `find` | 2.4 (2.6) | over 10 |
| `ls -lR` | 6.1 (9.4) | over 10 |
| `os.walk` with `stat` | 4.9 (7.9) | over 10 |
| `tar` | 6.1 (9.6) | over 10 |
| Every file read, in random order | 9.2 (over 10) | over 10 |

    go run ./bench/wan -rtt 80ms go run ./bench/trees -wan -scratch /dev/shm -tool-timeout 10s -baseline PATH-OF-THE-FIRST-RELEASE
