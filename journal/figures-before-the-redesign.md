# Figures of the third and fourth releases

These precede the redesign of the data path. [Performance](../docs/performance.md) has the current ones.

Apart from [the cost of the fixes since then](#cost-of-the-fixes), every figure on this page was measured on commit feb0db8 or an earlier one.

All figures are with the defaults on: three replicas, TLS, fsync and verified reads. Unless a section says otherwise, each is the
median of three runs on new random data, with the worst run in parentheses, alternating with the previous release, 19b02c2. Every downloaded byte was
compared with its source. MB is 10^6 bytes. The machines were virtual. [The last section](#not-measured-on-this-version) lists what has no current figure.

## Cost of the fixes

Seconds for `put` and `get` with the default `depotfs cluster up`, on one 32-core AMD EPYC machine with everything in memory. Each is the median (worst) of
three runs after a warm-up, with the commits alternating and a new cluster each time.

| Work | feb0db8 | e75bea5 |
|---|---|---|
| `put` of one 4 GiB file | 2.36 (2.41) | 9.28 (9.48) |
| `get` of it | 1.30 (1.32) | 1.32 (1.40) |
| `put` of 50,000 files of 1 KiB | 2.39 (2.41) | 2.65 (2.74) |
| `get` of them | 0.97 (1.00) | 1.11 (1.14) |

`put` completes each file's MD5, so one file is saved no faster than one core can hash it.

Two fixes were timed in builds with them and in 0e032b51, twice each, over loopback on a busy machine:

| Work | Commit | Seconds before | After |
|---|---|---|---|
| `rm` of 1,000 paths | 2fedcfd7 | 3.7 to 3.9 | 5.3 to 5.7 |
| S3 deletion of 3,000 keys | 2fedcfd7 | 1.0 to 1.1 | 1.3 to 1.5 |
| Python's `get` of 2,000 directories and 1,000 files | 55895386 | About 7 | About 15 |

## Forty sites

Each site was one machine, whose capped link carried its depots, its clients and any manager. The machines used CUBIC and 9,000-byte packets, and were
joined by software tunnels, which use their cores and vary in speed. There were 598 depots of 600 MB, in memory.

| Sites | Link, Mbit/s | Depots each | One-way delay, ms | Cores | Writers | Managers |
|---|---|---|---|---|---|---|
| 6 | 800 | 30 | 10 or 50 | 8 | 6 | 2 |
| 14 | 300 | 15 | 15 or 60 | 5 | 8 | 2 |
| 14 | 100 | 11 | 20 or 80 | 2, or 4 with a manager | 5 | 1 |
| 6 | 30 | 9 | 50 | 1 | 1 | |

    go run ./bench/sites -network FILE -index N -binary NEW,OLD tcp writers peak broadcast loss

Cells are seconds until the last client ends. The bound is the bytes that must cross links over the sum of the links, or for `broadcast` the writer's link.

| Workload | Bound | Time | Median client | Slowest `ls` | 19b02c2: time; median client; `ls` |
|---|---|---|---|---|---|
| `writers`: 20 sites save 9.7 GB, in files of up to 256 MiB | 14.6 | 23.8 (24.1) | 21.3 | 1.3 (1.7) | 29.9; 23.6; 1.0 |
| `peak`: the same, beside 80 readers of 128 MiB runs, chosen by Zipf's law | 21 | 30.4 (33.3) | 15.8 | 2.5 (2.8) | 41.9; 16.7; 2.1 |
| `loss`: `peak` with a tenth of the depots dead. The leader's site runs no client, and is stopped after 10 s | 19 | 33.0 (33.5) | 16.5 | 4.5 (5.3) | 42.0; 13.2; 3.6 |
| `broadcast`: 19 sites follow a run of 1 GiB from a site of 300 Mbit/s | 28.6 | 39.7 (40.1) | 38.3 | 1.1 (1.2) | 43.3; 41.6; 0.9 |

No command failed in those runs. Plain TCP moves the volume of `writers` in 20.7 (23.0) s. On another such cluster, a tuned libtorrent 2.0.8 swarm did the `broadcast` in 40.0 and 40.3 s.
Files of 256 MiB have 64 extents per GiB, against about 900 in 19b02c2. The [journal](forty-machines.md) has every run.

These are single runs:

| Conditions | Result | 19b02c2 |
|---|---|---|
| `peak` with the nodes on disk, and 2 cores at each site but the fastest, which have 4 | 68 s; slowest `ls` 19 s. One election, no offline depot and no failed command | 89 s; 59 s. Depots went offline 1,489 times in the managers' logs, and three commands failed |
| `fill writers`: every site is 70% full before, and the pool 78% afterwards | 25.6 s | |

## One link

`go run ./bench/links SCENARIO` emulates a wide-area network on one machine, with 80 ms, CUBIC and 1,500-byte packets, and prints each figure beside what iperf3 gets.
`unequal` and `new-process` ran on an idle 32-core machine. The others are single runs, on machines of 6 or 8 cores whose speeds differ. The journal has their conditions, for [writes](late-binding.md),
[reads](read-path.md) and [short commands](round-trips.md#with-depots-at-the-clients-sites).

| Scenario | Result | 19b02c2 |
|---|---|---|
| `lossy`: 400 Mbit/s and 0.1% loss, from a site without depots | `put` 94% and `get` 95% of iperf3 | |
| `unequal -scale 0.2`: two of six sites are slow | `put` 20.3 (21.5) s, `get` 14.7 (15.6) s | 19.4 (23.8) s, 14.8 (15.4) s |
| `new-process`: 100 MiB, [12 runs, four at a time, with a trial admission rule](write-path-trials.md#a-put-of-100-mib) | `put` 3.2 (4.1) s, `get` 2.3 (2.9) s | 2.9 (3.5) s, 2.5 (2.9) s |
| `outputs-depots`: 16 outputs of 48 MiB, one command each | 41% of the link | 41% |
| `slow-cache -scale 0.2`: the reader's depots are slower than its link | 17.1 s, as without them | 66 s, against 15.6 |
| `site-cache -scale 0.2`: eight readers at one site, on a busy 32-core machine | 1.19 link times of one copy | 1.30 |

Repair of a lost site uses 70% (68%) of the idle links, and 64% in one run with 0.1% loss: `go run ./bench/repair -sites 9 -mbit 100 -size 2000MB -repair-window 40s`.
Those figures precede the limit on a copy's streams. With three such runs at once on 32 cores, repair now uses 63% to 66%, and baed4339 66% to 69%.
With `-sites 12 -users -size 600MB` on a busy machine, users keep 87% (86%) of their rate, against 100% (95%) in 19b02c2, while the deadline needs 12% of the links.

## One machine

One file of 4 GiB, with 12 depots in memory on an idle 32-core machine: `go run ./bench/deliver -scratch /dev/shm -warm-memory 20GiB -workload large`.
The CPU was an AMD EPYC without AVX-512. The command ran three times for each version, which is nine transfers. MinIO 2025-01-20 had three transfers with s5cmd: it was
one process with 3 data and 3 parity shards in memory, without TLS.

| | MB/s | CPU seconds per GB, on all nodes | 19b02c2 | MinIO |
|---|---|---|---|---|
| `put` | 1,949 (1,772) | 12.3 (13.2) | 2,286; 10.7 | 2,262; 9.9 |
| `get`, through a site's cache | 2,587 (2,226) | 6.2 (7.0) | 2,650; 7.2 | 1,604; 3.0 |
| One after the other | 1,113 (987) | 18.4 (20.2) | 1,226; 18.0 | 905; 13.1 |

A `put` is limited by the CPU. About four fifths of its time is paid for each byte, in TLS, hashing, sockets and file I/O; the [journal](depot-data-path.md#fills-and-pulls) has the profile.

## Trees of small files

Files of 1 KiB, 20 to a directory, over emulated links of 80 ms and 500 Mbit/s, from a site without a manager, on the same machine.

    go run ./bench/wan -rtt 80ms go run ./bench/trees -wan -scratch /dev/shm

| 100,000 files | Seconds | 19b02c2 |
|---|---|---|
| `put` | 9.2 (10.0) | 10.2 |
| `put` again | 2.8 (2.9) | 3.7 |
| `ls -r` | 1.3 (1.3) | 1.3 |
| `get` | 3.3 (3.5) | 5.3 |
| `put` of one more file | 1.3 (1.3) | 1.4 |
| `get --include` of one file | 0.4 (0.4) | 0.4 |
| `mv`; `rm -r` | 0.9 (0.9); 0.5 (0.5) | 0.9; 0.5 |

The host was busy during two runs of each. In the quiet pair, `put` took 8.5 s against 8.6, and `get` 3.0 s against 2.7.

At a load average of 110 to 250, six runs of `tar` of 10,000 such files through a new mount took 5.3 (5.8) s. About 1.7 s of that is waiting for the network.

The next table gives the cost of one new output of 1 KiB, from `put` to `get --follow --linger 30m`. A default `cluster up` and its clients ran on tmpfs and two cores, without cgo, at a load average of 16 to 69.
Each cell is the median (worst) of three series of 50 outputs on one cluster. Bytes are all reads and writes in `/proc/PID/io`, of sockets and files. The managers' rows include the `put`, and idle work that is about 70% of their CPU.

| Cost of one output | Empty run | A million empty files | 19b02c2: empty; a million |
|---|---|---|---|
| Follower, bytes | 3,308 (3,309) | 3,303 (3,309) | 3,199; 3,207 |
| Follower, CPU ms | 4.1 (4.5) | 5.3 (5.7) | 6.4; 6.6 |
| Five managers, kB | 104 (105) | 185 (193) | 99; 183 |
| Five managers, CPU ms | 108 (121) | 131 (133) | 103; 110 |

The feed's messages alone are 1,256 bytes in an empty run, and 1,276 in one of a million files: `go test ./internal/transfer/changefeed -run '^$' -bench NewOutput`.
A subscription that had delivered a million files was current 0.5 (0.5) s after a restart, over loopback.

## Reading in place

Seconds on synthetic files, at an emulated 400 Mbit/s and 80 ms, on a 32-core machine with a load average of 35 to 150 from other work. The reader's site had no depots,
and each run had a new agent or mount. The peer is s3fs, or rclone's mount for yt, on one MinIO without TLS. The build that was measured read further ahead of short adjacent reads.
The figure for tiny zarr chunks in Python is from a later build, at 500 Mbit/s and a load average of about 210, where `get` took 2.2 s.

| Work | Python | Mount | `get` of all of it | 19b02c2: Python; mount | Peer |
|---|---|---|---|---|---|
| h5py: one 1 MiB plane of 128 MiB | 1.5 (1.7) | 2.2 (2.3) | 3.7 | 2.4; 2.3 | 4.7 |
| h5py: `d[:, 256, :]` of 128 MiB | 5.8 (6.4) | 5.5 (6.1) | 4.5 | 71; 33 | 5.3 |
| h5py: attributes of 300 groups, in 38 MiB | 3.4 (4.2) | 2.9 (3.0) | 2.1 | 45; 51 | 2.1 |
| xarray: a time series from compressed NetCDF | 4.3 (4.6) | 4.0 (4.3) | 3.3 | 23; 32 | 8.5 |
| xarray: maximum of 128 MiB of zarr | 6.5 (6.7) | 6.7 (7.1) | 4.3 | 24; 11 | 8.0 |
| zarr: 1,024 chunks of 16 KiB | 4.2 (4.6) | 3.8 (4.0) | 1.9 | 48; 3.9 | 19 |
| Four dask workers read 128 chunks | 5.8 (5.9) | 6.5 (7.0) | 4.8 | 31; 12 | 31 |
| Four dask workers write 32 chunks | 8.4 (8.4) | | | 8.7 | 7.7 |
| yt: one field of a 64 MiB plotfile | | 4.9 (5.3) | 2.6 | 35 | 36 |

    go run ./bench/wan -mbit 400 go run ./bench/read -wan -python PYTHON -minio MINIO -- --baseline PROGRAM PACKAGE_DIRECTORY

Over loopback, 100 readers of 64 KiB ranges (`go run ./bench/read`) wait 4 ms at the median and 16 ms at p99, against 5 and 16 in 19b02c2. With a site paused, the slowest read
takes 25 (26) ms, against 1,153. A gateway peaks at 457 MiB for 300 stalled readers, and a mount at 370 MiB for 500 open files: `go test -tags interop -v -run ManyReaders ./test/interop`.

## Managers

Other programs kept this 32-core machine at a load average of 50 to 190, on the same cores too, so times vary by a third between runs.

| Work | Result | 19b02c2 |
|---|---|---|
| 60 users, 96 depots and the managers on four saturated cores: `go run ./bench/catalog -sites 12 -depots 8 -size 8MiB peak` | 13.2 (13.9) s; slowest `ls` 4.0 (5.8) s; no election, demotion or offline depot | 25.6 s; 5.5 s; elections in every run, and demotions and offline depots in one |
| Saving 2 million allocations in 400,000 files, beside 1,000 depots: `go run ./bench/scale storm -files 400000 -allocations 2000000 -duration 0` | 46 (53) s; 334 (368) CPU seconds of managers | 63 s; 363 |
| Peak memory with 5 million allocations, on an idle machine: `go run ./bench/scale storm -files 1000000 -duration 40s` | 1,075 (1,082) MiB | 1,442 MiB |
| Peak memory with 50 million allocations, on an idle machine, one run of each version's own `go run ./bench/scale catalog -files 1000000 -duration 40s`, on tmpfs and without cgo. The leader was paused for 10 s at 40 million | 1,112 MiB; one election | 1,813 MiB; 27 Raft terms |

In `go run ./bench/catalog flood`, eight users of one manager create and stat directories, with all nodes on one core. The first has four times as many requests in flight as each other.

| In flight for each other user | Requests per second | Slowest other user | 19b02c2: requests; slowest user |
|---|---|---|---|
| 64 | 1,616 (1,614) | 156 (150) | 2,313; 181 |
| 192 | 1,566 (1,480) | 182 (74) | 1,738; 130 |
| 576 | 1,716 (1,511) | 97 (93) | 524; 26 |

The last reply came at most 4 s after the end of a flood. Each manager is fair only among its own clients: with the users at five managers
(`-user-sites 5`), the slowest got a third of an equal share at 192, and 55 to 73% at 576.

## Not measured on this version

No run has used real wide-area links, leases of hours, terabytes of data, or forty sites whose fastest are fuller than the others. These have been measured only on earlier versions:

| Subject | Results and methods |
|---|---|
| One link on separate machines, beside MinIO and XRootD; slow disks; compression; watches; large files and directories; renewal storms; 50 million allocations; racing users; `--bwlimit` | [Second release](second-release-figures.md) |
| One machine beside SeaweedFS; the S3 gateway; repair on forty machines | [First release](first-release-figures.md) |
